"""A node that is killed as it enters an incarnation begins another at a later failover, which blocks clients.

--control kills it 1 s later.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from cluster import BASE_PORT
from h33_client_refused_after_move import PRODUCER, MovableCluster
from support import exit_with_verdict, wait_until


def kill_at_incarnation(cluster: MovableCluster, delay: float) -> int:
    """Kills each node when it logs its new incarnation, except the first to do so, whose index it returns."""
    entered: list[int] = []
    deadline = time.time() + 60
    while len(entered) < 3:
        assert time.time() < deadline, "a node entered no incarnation within 60 s"
        for index in range(3):
            if index not in entered and b"incarnation_id" in Path(f"{cluster.directory}/n{index}.log").read_bytes():
                if entered:
                    if delay:
                        time.sleep(delay)
                    cluster.processes[index].kill()
                entered.append(index)
    return entered[0]


def has_progress(cluster: MovableCluster, index: int) -> bool:
    def count_records() -> int:
        return int(cluster.send_request("POST", "/v1/count", {"consistency": "strong"}, index)[1].get("count", 0))

    first_count = wait_until(count_records, 60) or 0
    assert first_count, "no count succeeded"
    return bool(wait_until(lambda: count_records() > first_count + 10000, 25))


if __name__ == "__main__":
    with MovableCluster(sys.argv[1], BASE_PORT) as cluster:
        time.sleep(3)
        for index in range(3):
            cluster.stop_node(index, signal.SIGKILL)
        cluster.has_moved = True
        for index in range(3):
            cluster.start_node(index)
        leader_index = kill_at_incarnation(cluster, 1 if "--control" in sys.argv else 0)
        follower_indexes = [index for index in range(3) if index != leader_index]
        for index in follower_indexes:
            cluster.stop_node(index, signal.SIGKILL)
            cluster.start_node(index)
        assert cluster.wait_until_ready(), "the moved nodes are not ready"
        producer = subprocess.Popen([sys.executable, "-c", PRODUCER], stdout=subprocess.PIPE)
        endpoints = ",".join(cluster.get_address(index, 1) for index in range(3))
        importer = subprocess.Popen([cluster.binary, "import", "-", "--endpoints", endpoints], stdin=producer.stdout)
        assert has_progress(cluster, leader_index), "the import made no progress"
        cluster.stop_node(leader_index, signal.SIGKILL)
        time.sleep(5)
        has_bug = not has_progress(cluster, follower_indexes[0])
        importer.kill()
        producer.kill()
        incarnation_count = Path(f"{cluster.directory}/n{follower_indexes[0]}.log").read_text().count("incarnation_id")
    print(f"one move began {incarnation_count} incarnations")
    print("BUG: with one node down, the import did not continue in 25 s" if has_bug else "OK: the import continued")
    exit_with_verdict(has_bug)

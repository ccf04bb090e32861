"""One node is down, and another has a full disk and lacks more log than its reserve holds. After an election, the
third node cannot tell whether the last writes were acknowledged, so it answers no count.

--control leaves the disk's space free."""
# n1 must lead a shard, and log the last writes before it steps down.

import os
import shutil
import subprocess
import sys

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from support import exit_with_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
READ_TIMEOUT = 30


def mount_small_disk(directory: str) -> None:
    if directory.endswith("n2"):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory], check=True)


def fill_disk(directory: str) -> None:
    with open(f"{directory}/filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free)


def count_reserve_files(cluster: Cluster) -> int:
    directory = f"{cluster.directory}/n2/reserve"
    return len(os.listdir(directory)) if os.path.isdir(directory) else 0


def run_scenario(cluster: Cluster) -> bool:
    assert wait_until(lambda: count_reserve_files(cluster) >= 3, SETUP_TIMEOUT), "n2 has fewer than 3 reserve files"
    cluster.stop_node(2)
    operations: list[JSON] = [{"op": "put", "id": f"m{i}", "payload": {"text": "x" * 50_000}} for i in range(600)]
    write_all(cluster, operations, batch_size=10)
    cluster.stop_node(0, 9)
    undecided_puts = [{"op": "put", "id": f"undecided{i}"} for i in range(100)]
    cluster.send_request("POST", "/v1/write", {"operations": undecided_puts}, index=1, timeout=3)
    cluster.stop_node(1)
    if not IS_CONTROL:
        fill_disk(f"{cluster.directory}/n2")
    cluster.start_node(1)
    cluster.start_node(2)
    assert wait_until(cluster.is_listening, SETUP_TIMEOUT), "a node has not started"

    def can_count_records() -> bool:
        return cluster.send_request("POST", "/v1/count", {}, index=1, timeout=5)[0] == 200

    if wait_until(can_count_records, READ_TIMEOUT):
        return False
    os.remove(f"{cluster.directory}/n2/filler")
    assert wait_until(can_count_records, SETUP_TIMEOUT), "counts still fail after the space was freed"
    return True


if __name__ == "__main__":
    with Cluster(BINARY, BASE_PORT, prepare_directory=mount_small_disk) as cluster:
        try:
            has_bug = run_scenario(cluster)
        finally:
            subprocess.run(["umount", "--lazy", f"{cluster.directory}/n2"], check=True)
    print(f"BUG: counts failed for {READ_TIMEOUT} s on a full disk" if has_bug else "OK: counts succeeded")
    exit_with_verdict(has_bug)

"""A sole survivor and its copy are repaired separately. The original then fences the two other nodes of the copy.

--control omits the original's third replacement."""

import shutil
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import start_node_at

REPAIR_SECONDS = 8


def recover_first_node(cluster: Cluster) -> None:
    command = [cluster.binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", cluster.get_address(0, 1)]
    assert wait_until(lambda: subprocess.run(command, check=False).returncode == 0, 60), "recover failed"


def wait_for_repair(cluster: Cluster) -> None:
    assert cluster.wait_until_ready(), "the new nodes did not become ready"
    time.sleep(REPAIR_SECONDS)
    assert wait_until(lambda: cluster.get_status(0).get("warnings") == [], 120), "the repair did not finish"


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "2"]) as cluster:
        for index in (1, 2):
            cluster.stop_node(index, 9)
            shutil.rmtree(f"{cluster.directory}/n{index}")
        recover_first_node(cluster)
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        cluster.stop_node(0)
        shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
        start_node_at(cluster, 0, "n0", "copy", [0, 1, 2])
        if not cluster.wait_until_ready(4):
            recover_first_node(cluster)
        for index in (1, 2):
            cluster.start_node(index)
        wait_for_repair(cluster)
        for number in range(300):
            write_all(cluster, [{"op": "put", "id": f"later{number}"}])
        for index in range(3):
            cluster.stop_node(index)

        cluster.start_node(0)
        assert cluster.wait_until_ready(), "the original did not become ready"
        for index in (1, 2):
            start_node_at(cluster, 3 + index, f"n{index}", f"replacement{index}", [0])
        wait_for_repair(cluster)
        if "--control" not in sys.argv:
            cluster.stop_node(5)
            start_node_at(cluster, 5, "n2", "replacement3", [0])
            wait_for_repair(cluster)
        for index in (0, 4, 5):
            cluster.stop_node(index, 9)

        for index in (1, 2):
            cluster.start_node(index)
        write_all(cluster, [{"op": "put", "id": "last"}], 1)
        time.sleep(2)
        cluster.start_node(0)
        is_fenced = bool(wait_until(lambda: "on n1 is fenced" in str(cluster.get_status(1).get("warnings")), 15))
    print(f"{'BUG' if is_fenced else 'OK'}: a replica on n1 is fenced: {is_fenced}")
    exit_with_verdict(is_fenced)

"""A copy of n0 is recovered at n0's address, gets replacements, and moves with n1 and n2 in its --join.
All originals then run and acknowledge a write. When n0 stops, n1 and n2 set their data aside.

--control keeps n1 and n2 out of the copy's --join."""

# Deterministic.
import glob
import os
import shutil
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, start_node_at, start_survivor


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        cluster.stop_node(0)
        shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
        cluster.start_node(0)
        write_all(cluster, [{"op": "put", "id": "later"}])
        time.sleep(3)
        for index in range(3):
            cluster.stop_node(index)
        start_node_at(cluster, 0, "n0", "copy", [0])
        endpoint = cluster.get_address(0, 1)
        command = [cluster.binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", endpoint]
        assert wait_until(lambda: subprocess.run(command, check=False, capture_output=True).returncode == 0, 60)
        for index in (1, 2):
            start_node_at(cluster, SURVIVOR_INDEX + index, f"n{index}", f"replacement{index}", [0])
        assert cluster.wait_until_ready(), "the replacements are not ready"
        time.sleep(8)
        cluster.stop_node(0)
        start_survivor(cluster, [3, 4, 5] if "--control" in sys.argv else [1, 2, 3, 4, 5], "copy")
        assert cluster.wait_until_ready(), "the copy is not ready after its move"
        time.sleep(3)
        for index in range(3):
            cluster.start_node(index)
            time.sleep(1)
        write_all(cluster, [{"op": "put", "id": "last"}], 1)
        time.sleep(4)
        pattern = f"{cluster.directory}/n*/retired-*"
        assert not glob.glob(pattern), "an original set its data aside while n0 ran"
        cluster.stop_node(0)
        cluster.stop_node(SURVIVOR_INDEX)
        start_survivor(cluster, [3, 4, 5] if "--control" in sys.argv else [1, 2, 3, 4, 5], "copy")
        wait_until(lambda: len(glob.glob(pattern)) == 2, 10)
        cluster.start_node(0)
        time.sleep(5)
        retired = sorted(path.split("/")[-2] for path in glob.glob(pattern))
        statuses = [cluster.send_request("GET", "/v1/records/last", index=index, timeout=3)[0] for index in range(3)]
        return bool(retired), f"retired nodes: {retired}; an acknowledged record gets HTTP {statuses} at n0 to n2"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""n0 is recovered from an older disk at its own address, gets replacements, and later moves. The lost nodes return,
and serve although they and n0 have each other in --join.

--control recovers n0 from its current disk."""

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
        write_all(cluster, [{"op": "put", "id": "sold"}])
        time.sleep(2)
        cluster.stop_node(0)
        shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
        cluster.start_node(0)
        write_all(cluster, [{"op": "put", "id": "later"}])
        time.sleep(3)
        for index in range(3):
            cluster.stop_node(index)
        directory_name = "n0" if "--control" in sys.argv else "copy"
        start_node_at(cluster, 0, "n0", directory_name, [0, 1, 2])
        endpoint = cluster.get_address(0, 1)
        command = [cluster.binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", endpoint]
        assert wait_until(lambda: subprocess.run(command, check=False, capture_output=True).returncode == 0, 60)
        write_all(cluster, [{"op": "delete", "id": "sold"}])
        for index in (1, 2):
            start_node_at(cluster, SURVIVOR_INDEX + index, f"n{index}", f"replacement{index}", [0])
        assert cluster.wait_until_ready(), "the replacements are not ready"
        time.sleep(8)
        cluster.stop_node(0)
        start_survivor(cluster, [1, 2, 3, 4, 5], directory_name)
        assert cluster.wait_until_ready(), "n0 is not ready after its move"
        time.sleep(3)
        for index in (1, 2):
            start_node_at(cluster, index, f"n{index}", f"n{index}", [SURVIVOR_INDEX, 1, 2])
        pattern = f"{cluster.directory}/n*/retired-*"
        wait_until(lambda: len(glob.glob(pattern)) == 2, 20)
        status = cluster.send_request("GET", "/v1/records/sold", index=1, timeout=5)[0]
        errors = cluster.write_operations([{"op": "put", "id": "last"}], 1, timeout=3)
        is_write_lost = not errors and cluster.send_request("GET", "/v1/records/last", index=SURVIVOR_INDEX)[0] == 404
        return status == 200 or is_write_lost, (
            f"{len(glob.glob(pattern))} lost nodes set their data aside; a deleted record gets HTTP {status} at n1; "
            f"an acknowledged write is absent at n0: {is_write_lost}"
        )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""n0 is recovered from an older disk at a new address. The lost nodes return,
and serve although they and n0 have each other in --join.

--control recovers n0 from its current disk."""

# Deterministic.
import glob
import os
import shutil
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_node_at, start_survivor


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
        start_survivor(cluster, [SURVIVOR_INDEX, 1, 2], directory_name)
        recover_survivor(cluster)
        write_all(cluster, [{"op": "delete", "id": "sold"}], SURVIVOR_INDEX)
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

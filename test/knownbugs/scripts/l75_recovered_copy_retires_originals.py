"""A copy of n0 that is recovered with the stopped originals in its --join makes them set their data aside later,
if the original n0 has been down since the copy.

--control adds the originals to that --join only after the recovery."""

# Deterministic.
import glob
import os
import shutil
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_survivor


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        for index in range(3):
            cluster.stop_node(index)
        shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
        start_survivor(cluster, [SURVIVOR_INDEX] if "--control" in sys.argv else [1, 2], "copy")
        recover_survivor(cluster)
        cluster.stop_node(SURVIVOR_INDEX)
        for index in (1, 2):
            cluster.start_node(index)
        write_all(cluster, [{"op": "put", "id": "later"}], 1)
        start_survivor(cluster, [1, 2], "copy")
        wait_until(lambda: len(glob.glob(f"{cluster.directory}/n*/retired-*")) == 2, 15)
        assert cluster.wait_until_ready(), "the nodes are not ready"
        status = cluster.send_request("GET", "/v1/records/later", index=1)[0]
        assert status in (200, 404), f"the read got HTTP {status}"
        return status == 404, f"a record that the originals acknowledged after the copy gets HTTP {status} at n1"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

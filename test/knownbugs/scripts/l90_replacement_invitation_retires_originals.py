"""Serving originals set their data aside for a recovered copy whose --join never named them, if their --join names it,
and that of a replacement in the copy names them.

--control keeps the originals out of the replacement's --join."""

# Deterministic.
import glob
import os
import shutil
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_node_at, start_survivor

REPLACEMENT_INDEX = SURVIVOR_INDEX + 1


def start_replacement(cluster: Cluster, join_indexes: list[int]) -> None:
    start_node_at(cluster, REPLACEMENT_INDEX, "n1", "replacement", [SURVIVOR_INDEX, *join_indexes])
    is_ready = wait_until(lambda: cluster.send_request("GET", "/readyz", index=REPLACEMENT_INDEX)[0] == 200, 60)
    assert is_ready, "the replacement is not ready"


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        cluster.stop_node(0)
        shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
        start_survivor(cluster, [SURVIVOR_INDEX], "copy")
        recover_survivor(cluster)
        start_replacement(cluster, [])
        for index in (1, 2):
            cluster.stop_node(index)
            start_node_at(cluster, index, f"n{index}", f"n{index}", [0, 1, 2, SURVIVOR_INDEX])
        write_all(cluster, [{"op": "put", "id": "later"}], 1)
        cluster.stop_node(REPLACEMENT_INDEX)
        start_replacement(cluster, [] if "--control" in sys.argv else [1, 2])
        pattern = f"{cluster.directory}/n*/retired-*"
        wait_until(lambda: len(glob.glob(pattern)) == 2, 20)
        retired_count = len(glob.glob(pattern))
        status = cluster.send_request("GET", "/v1/records/later", index=1)[0]
        return retired_count > 0, f"{retired_count} originals set their data aside, and their record gets HTTP {status}"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""A lost node with a damaged disk never joins a moved survivor whose --join gains it only after the recovery.

--control has it in that --join during the recovery."""

# Deterministic.
import os
import shutil
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_survivor


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        for index in range(3):
            cluster.stop_node(index)
        shutil.rmtree(f"{cluster.directory}/n1/current/store")
        start_survivor(cluster, [1, 2] if "--control" in sys.argv else [SURVIVOR_INDEX])
        recover_survivor(cluster)
        log = Path(cluster.directory, "n0.log")
        assert wait_until(lambda: "has a new incarnation" in log.read_text(), 60), "n0 has no new incarnation"
        cluster.stop_node(SURVIVOR_INDEX)
        start_survivor(cluster, [1, 2])
        cluster.start_node(1)
        is_ready = wait_until(lambda: cluster.send_request("GET", "/readyz", index=1)[0] == 200, 20)
        return not is_ready, f"n1 is {'ready' if is_ready else 'not ready'} within 20 s of its start"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""Two lost nodes return, and the --join of the moved survivor names only n1. It sets its data aside, but never joins.

--control adds n2 to that --join."""

# Deterministic.
import glob
import os
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import recover_survivor, start_survivor


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        for index in range(3):
            cluster.stop_node(index)
        start_survivor(cluster, [1, 2] if "--control" in sys.argv else [1])
        recover_survivor(cluster)
        log = Path(cluster.directory, "n0.log")
        assert wait_until(lambda: "has a new incarnation" in log.read_text(), 60), "n0 has no new incarnation"
        cluster.start_node(2)
        assert wait_until(lambda: "nodes" in cluster.get_status(2), 60), "n2 does not answer"
        cluster.start_node(1)
        assert wait_until(lambda: glob.glob(f"{cluster.directory}/n1/retired-*"), 60), "n1 has kept its data"
        is_ready = wait_until(lambda: cluster.send_request("GET", "/readyz", index=1)[0] == 200, 20)
        return not is_ready, f"n1 is {'ready' if is_ready else 'not ready'} within 20 s of setting its data aside"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

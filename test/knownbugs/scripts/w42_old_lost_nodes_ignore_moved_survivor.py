"""Lost nodes of an earlier release keep serving if the --join of a moved survivor gains them only after recover.

Needs LAGBOUND_PREVIOUS_BINARY. --control upgrades the lost nodes before they return."""

# Deterministic.
import glob
import os
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_survivor


def run_scenario() -> tuple[bool, str]:
    binary, previous_binary = os.path.abspath(sys.argv[1]), os.environ["LAGBOUND_PREVIOUS_BINARY"]
    with Cluster(previous_binary, BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "sold"}])
        time.sleep(2)
        for index in range(3):
            cluster.stop_node(index)
        cluster.binary = binary
        start_survivor(cluster, [SURVIVOR_INDEX])
        recover_survivor(cluster)
        write_all(cluster, [{"op": "delete", "id": "sold"}], SURVIVOR_INDEX)
        log = Path(cluster.directory, "n0.log")
        assert wait_until(lambda: "has a new incarnation" in log.read_text(), 60), "n0 has no new incarnation"
        cluster.stop_node(SURVIVOR_INDEX)
        start_survivor(cluster, [1, 2, SURVIVOR_INDEX])
        cluster.binary = binary if "--control" in sys.argv else previous_binary
        cluster.node_count = SURVIVOR_INDEX + 1  # Adds the survivor to --join.
        for index in (1, 2):
            cluster.start_node(index)
        wait_until(lambda: len(glob.glob(f"{cluster.directory}/n*/retired-*")) == 2, 15)
        assert cluster.wait_until_ready(), "the nodes are not ready"
        status = cluster.send_request("GET", "/v1/records/sold", index=1)[0]
        assert status in (200, 404), f"the read got HTTP {status}"
        return status == 200, f"a record whose delete the survivor acknowledged gets HTTP {status} at a lost node"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

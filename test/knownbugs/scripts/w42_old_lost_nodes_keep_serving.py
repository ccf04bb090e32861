"""Lost nodes that return on the previous release serve after a reboot, while they cannot reach the survivor.

Needs LAGBOUND_BINARY_0_5_0. --control upgrades the lost nodes before they return."""

# Deterministic.
import os
import shutil
import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, exit_with_verdict, read_record, run_until_success, wait_until, write_all

READ_TIMEOUT = 30 if IS_CONTROL else SETUP_TIMEOUT


def run_scenario() -> tuple[bool, str]:
    binary, previous_binary = os.path.abspath(sys.argv[1]), os.environ["LAGBOUND_BINARY_0_5_0"]
    with Cluster(previous_binary, BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "sold"}])
        run_until_success(cluster, "verify")  # Every replica has the record afterwards.
        for index in range(3):
            cluster.stop_node(index)
        cluster.binary = binary
        cluster.start_node(0)
        assert wait_until(lambda: "nodes" in cluster.get_status(), SETUP_TIMEOUT), "n0 does not answer"
        run_until_success(cluster, "recover", "n1", "n2", "--accept-data-loss")
        write_all(cluster, [{"op": "delete", "id": "sold"}])
        cluster.stop_node(0)
        shutil.rmtree(os.environ["LAGBOUND_RUN_DIR"])  # A reboot empties it.
        cluster.binary = binary if IS_CONTROL else previous_binary
        for index in (1, 2):
            cluster.start_node(index)
        status = read_record(cluster, "sold", 1, READ_TIMEOUT)[0]
        assert status in (200, 404, 503), f"the read got HTTP {status}"
        return status == 200, f"a record whose delete the survivor acknowledged gets HTTP {status} at a lost node"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

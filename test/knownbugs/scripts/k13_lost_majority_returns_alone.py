"""Lost nodes that return while the survivor is down acknowledge writes, which are discarded when it returns.

--control keeps the survivor running."""

# Deterministic.
import glob
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv


def wait_until_lost_nodes_rejoin(cluster: Cluster) -> None:
    assert wait_until(lambda: len(glob.glob(f"{cluster.directory}/n*/retired-*")) == 2, 60), "no data was set aside"
    assert cluster.wait_until_ready(), "the nodes are not ready"


def run_scenario() -> tuple[bool, str]:
    with Cluster(BINARY, BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "first"}])
        time.sleep(2)
        for index in (1, 2):
            cluster.stop_node(index)
        command = [BINARY, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", cluster.get_address(0, 1)]
        assert wait_until(lambda: subprocess.run(command, check=False, capture_output=True).returncode == 0, 60)
        if not IS_CONTROL:
            cluster.stop_node(0)
        for index in (1, 2):
            cluster.start_node(index)
        if IS_CONTROL:
            wait_until_lost_nodes_rejoin(cluster)
        write_all(cluster, [{"op": "put", "id": "second"}], 1)
        if not IS_CONTROL:
            cluster.start_node(0)
            wait_until_lost_nodes_rejoin(cluster)
        status = cluster.send_request("GET", "/v1/records/second", index=1)[0]
        assert status in (200, 404), f"the read got HTTP {status}"
        return status == 404, f"a record that a lost node acknowledged after the recovery gets HTTP {status}"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

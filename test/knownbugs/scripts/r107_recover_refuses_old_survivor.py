"""Three of five nodes are lost. `recover` refuses, because one of the two survivors runs 0.4.0.

Needs LAGBOUND_PREVIOUS_BINARY_0_4_0. --control upgrades both survivors."""

# The metadata group must have all five voters when the nodes are lost.

import os
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

REFUSAL = "needs a release after 0.4.0"


def run_recovery() -> str | None:
    """Returns the command's output after a success or REFUSAL, and None after another error."""
    command = [cluster.binary, "recover", "n2", "n3", "n4", "--accept-data-loss"]
    command += ["--endpoints", cluster.get_address(0, 1)]
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    print(result.stderr)
    return result.stderr + result.stdout if result.returncode == 0 or REFUSAL in result.stderr else None


if __name__ == "__main__":
    previous_binary = os.environ["LAGBOUND_PREVIOUS_BINARY_0_4_0"]
    with Cluster(previous_binary, BASE_PORT, 5, init_flags=["--replicas", "5", "--shards", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "a"}])
        for index in (2, 3, 4):
            cluster.stop_node(index, 9)
        cluster.binary = sys.argv[1]
        for index in range(2 if "--control" in sys.argv else 1):
            cluster.stop_node(index)
            cluster.start_node(index)
        output = wait_until(run_recovery, 180)
    assert output, "the recovery neither succeeded nor refused the release"
    print(("BUG: " if REFUSAL in output else "OK: ") + output)
    exit_with_verdict(REFUSAL in output)

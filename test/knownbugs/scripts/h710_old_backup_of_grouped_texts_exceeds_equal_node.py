"""The backup of a nearly full node of 0.6.0 does not fit an equal node if consecutive listings share rare words.

--control gives each listing its own words."""

# Deterministic.
import os
import random
import subprocess
import sys
import tempfile

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import exit_with_verdict, wait_until, write_all, write_schema

BATCH_SIZE, GROUP_SIZE = 100, 1 if "--control" in sys.argv else 100


def generate_text(number: int) -> str:
    generator = random.Random(number // GROUP_SIZE)
    return " ".join(f"w{generator.randrange(100_000)}" for _ in range(200))


def run_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [cluster.binary, *arguments, "--endpoints", cluster.get_address(0, 1)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def get_capacity(cluster: Cluster) -> int:
    """Waits for the indexes first, because the estimate is too low while they lag."""
    body = {"consistency": "strong"}
    assert wait_until(lambda: cluster.send_request("POST", "/v1/count", body)[0] == 200, SETUP_TIMEOUT), "counts fail"
    nodes = wait_until(lambda: cluster.get_status().get("nodes"), SETUP_TIMEOUT)
    assert nodes, "the node reports no status"
    return int(nodes[0]["record_capacity"])


def fill_cluster(cluster: Cluster) -> None:
    """Creates records up to 90% of the capacity."""
    count = 0
    while count == 0 or count < 0.9 * get_capacity(cluster):
        numbers = range(count, count + BATCH_SIZE)
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": {"title": generate_text(i)}} for i in numbers])
        count += BATCH_SIZE


if __name__ == "__main__":
    flags = ["--replicas", "1", "--shards", "2", "--dimensions", "2", "--schema", write_schema({"title": "text"})]
    with tempfile.TemporaryDirectory() as location:
        with Cluster(os.environ["LAGBOUND_PREVIOUS_BINARY"], BASE_PORT, 1, 128, flags) as source:
            fill_cluster(source)
            result = run_command(source, "backup", location)
            assert result.returncode == 0, result.stderr
        with Cluster(sys.argv[1], BASE_PORT, 1, 128, flags) as target:
            result = run_command(target, "restore", location)
    has_bug = "CAPACITY_EXCEEDED" in result.stderr
    assert has_bug or result.returncode == 0, result.stderr
    print(f"{'BUG' if has_bug else 'OK'}: {result.stderr.splitlines()[-1]}")
    exit_with_verdict(has_bug)

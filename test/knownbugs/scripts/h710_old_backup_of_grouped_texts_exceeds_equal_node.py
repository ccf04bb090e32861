"""The backup of a nearly full node of 0.6.0 does not fit an equal node if consecutive listings share rare words.

--control gives each listing its own words."""

# Deterministic.
import os
import random
import subprocess
import sys
import tempfile

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_schema

BATCH_SIZE, GROUP_SIZE = 100, 1 if "--control" in sys.argv else 100


def generate_text(number: int) -> str:
    generator = random.Random(number // GROUP_SIZE)
    return " ".join(f"w{generator.randrange(100_000)}" for _ in range(200))


def run_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [cluster.binary, *arguments, "--endpoints", cluster.get_address(0, 1)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def fill_cluster(cluster: Cluster) -> None:
    """Creates records up to 90% of the capacity."""
    count = 0
    while count < 0.9 * cluster.get_status()["nodes"][0]["record_capacity"]:
        numbers = range(count, count + BATCH_SIZE)
        errors = cluster.write_operations(
            [{"op": "put", "id": f"m{i}", "fields": {"title": generate_text(i)}} for i in numbers]
        )
        assert not errors, errors[0]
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

"""A backup cannot be restored into a cluster with the memory, node count and shard count of its source.

Usage: python3 h5_restore_refused_below_capacity.py LAGBOUND_BINARY [--control]

The source is below three quarters of its record capacity, as docs/capacity.md advises, and took its records
in batches of 1,000. With --control, the target has 3 shards instead of the source's SHARD_COUNT.
"""

import random
import subprocess
import sys
import tempfile

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict

RECORD_COUNT, SHARD_COUNT = 65000, 32
BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv


def run_command(cluster: Cluster, *arguments: str) -> int:
    result = subprocess.run(
        [BINARY, *arguments, "--endpoints", cluster.get_address(0, 1)], capture_output=True, text=True, timeout=150
    )
    print(
        f"$ lagbound {arguments[0]}: exit {result.returncode}: "
        f"{(result.stdout.strip() or result.stderr.strip()).splitlines()[-1]}"
    )
    return result.returncode


def create_put(number: int) -> JSON:
    fields = {"seller": f"s{number % 100}", "price": number}
    return {"op": "put", "id": f"m{number}", "fields": fields, "embedding": [random.randint(1, 999) for _ in range(64)]}


def run_scenario(location: str) -> int:
    with Cluster(BINARY, BASE_PORT, init_flags=["--shards", str(SHARD_COUNT)]) as source:
        for start in range(0, RECORD_COUNT, 1000):
            errors = source.write_operations([create_put(number) for number in range(start, start + 1000)])
            assert not errors, f"after {start} records: {errors[0]}"
        status = source.get_status()
        source_percent = 100 * RECORD_COUNT // min(node["record_capacity"] for node in status["nodes"])
        print(f"source: {RECORD_COUNT} records, {source_percent}% of its capacity, warnings: {status['warnings']}")
        assert run_command(source, "backup", location) == 0
    target = Cluster(BINARY, BASE_PORT + 50)
    try:
        for index in range(3):
            target.start_node(index)
        for attempt in range(1, 6):
            exit_status = run_command(target, "restore", location, "--shards", str(3 if IS_CONTROL else SHARD_COUNT))
            status = target.get_status()
            print(
                f"  target: {status['record_count']} records, capacity {status['nodes'][0]['record_capacity']}, "
                f"warnings: {status['warnings']}"
            )
            if exit_status == 0:
                break
        write_status = target.send_request("PUT", "/v1/records/probe", {"fields": {"price": 1}})[0]
    finally:
        target.__exit__()
    print(
        f"{'BUG' if exit_status else 'OK'}: {attempt} attempts restored {status['record_count']} of {RECORD_COUNT} "
        f"records, which took {source_percent}% "
        f"of the source's capacity; a write gets HTTP {write_status}"
    )
    return int(exit_status != 0)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        exit_with_verdict(run_scenario(f"{directory}/backup"))

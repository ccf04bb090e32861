"""A 128 MiB node with 640 replicas reports less than the documented capacity.

--control gives it 512 replicas."""

# Deterministic.

import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, exit_with_verdict, wait_until

DOCUMENTED_CAPACITY = 87_000


def get_capacity() -> int:
    return sum(node["record_capacity"] for node in cluster.get_status().get("nodes", []))


if __name__ == "__main__":
    init_flags = ["--replicas", "1", "--dimensions", "64", "--shards", "512" if IS_CONTROL else "640"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=init_flags) as cluster:
        # An early report may not count every replica.
        capacity = wait_until(
            lambda: (value := get_capacity()) < DOCUMENTED_CAPACITY and value, 10 if IS_CONTROL else SETUP_TIMEOUT
        ) or wait_until(get_capacity, SETUP_TIMEOUT)
    assert capacity, "the node reports no capacity"
    has_bug = capacity < DOCUMENTED_CAPACITY
    print(f"{'BUG' if has_bug else 'OK'}: the capacity is {capacity}, expected at least {DOCUMENTED_CAPACITY}")
    exit_with_verdict(has_bug)

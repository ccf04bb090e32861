"""A 128 MiB node with 640 replicas reports less than the documented capacity.

--control gives it 512 replicas."""

# The report must count every replica.

import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

DOCUMENTED_CAPACITY = 87_000

if __name__ == "__main__":
    init_flags = ["--replicas", "1", "--dimensions", "64", "--shards", "512" if "--control" in sys.argv else "640"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=init_flags) as cluster:
        capacity = wait_until(lambda: sum(n["record_capacity"] for n in cluster.get_status().get("nodes", [])), 120)
    assert capacity, "the node reports no capacity"
    has_bug = capacity < DOCUMENTED_CAPACITY
    print(f"{'BUG' if has_bug else 'OK'}: the capacity is {capacity}, expected at least {DOCUMENTED_CAPACITY}")
    exit_with_verdict(has_bug)

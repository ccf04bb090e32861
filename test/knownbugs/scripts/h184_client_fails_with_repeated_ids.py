"""With a short lag bound, the Python client cannot write an elastic batch with repeated ids to an idle node.

Each retry must hold the applied operations of its ids, which admission charges again. --control uses distinct ids."""

# Depends on the speed of the processors.

import os
import random
import sys
import time

import lagbound

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

DIMENSIONS, BATCH_SIZE, BATCH_COUNT = 768, 1000, 4


def write_batch(client: lagbound.Client, prefix: str, id_count: int) -> bool:
    """Returns whether every put succeeded within the client's default timeout."""
    puts = [
        lagbound.Put(f"{prefix}-{i % id_count}", embedding=random.choices(range(-9, 10), k=DIMENSIONS))
        for i in range(BATCH_SIZE)
    ]
    start = time.monotonic()
    errors = [result.error for result in client.write(puts, elastic=True, raise_on_error=False) if result.error]
    print(f"{prefix}: {len(errors)} puts failed after {time.monotonic() - start:.1f} s: {errors[:1]}")
    return not errors


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # More cores have a larger graph window.
    id_count = BATCH_SIZE if "--control" in sys.argv else 10
    init_flags = ["--replicas", "1", "--shards", "4", "--dimensions", str(DIMENSIONS), "--lag-bound", "1s"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=512, init_flags=init_flags) as cluster:
        client = lagbound.Client(cluster.get_address(0, 0))
        has_bug = not all(write_batch(client, f"batch{i}", id_count) for i in range(BATCH_COUNT))
    print("BUG: a write failed on an idle node" if has_bug else "OK: every batch completed")
    exit_with_verdict(has_bug)

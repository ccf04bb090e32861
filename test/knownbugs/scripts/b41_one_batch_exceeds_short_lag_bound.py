"""One batch of embeddings with an offset exceeds a short lag bound on an idle node.

A command may overshoot the graph window by its whole size. --control sends the same records in batches of 5."""

# Depends on the speed of the processors.

import os
import random
import statistics
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

DIMENSIONS, RECORD_COUNT, LAG_BOUND_MS = 768, 3000, 200


def measure_lag_ms(cluster: Cluster, record_ids: range) -> float:
    """Writes one batch, and returns the time from its acknowledgment until a strong count covers it."""
    puts = [{"op": "put", "id": str(i), "embedding": random.choices(range(500, 510), k=DIMENSIONS)} for i in record_ids]
    write_all(cluster, puts)
    start, body = time.monotonic(), {"consistency": "strong"}
    assert wait_until(lambda: cluster.send_request("POST", "/v1/count", body)[0] == 200, 60), "no count succeeded"
    return 1000 * (time.monotonic() - start)


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # More cores index the batch in time.
    batch_size = 5 if "--control" in sys.argv else 300
    init_flags = ["--replicas", "1", "--shards", "1", "--metric", "l2", "--dimensions", str(DIMENSIONS)]
    init_flags += ["--lag-bound", f"{LAG_BOUND_MS}ms"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=512, init_flags=init_flags) as cluster:
        lags = [measure_lag_ms(cluster, range(i, i + batch_size)) for i in range(0, RECORD_COUNT, batch_size)]
    median_lag = statistics.median(lags)
    has_bug = median_lag > LAG_BOUND_MS
    print(f"{'BUG' if has_bug else 'OK'}: the median lag was {median_lag:.0f} ms, and the maximum {max(lags):.0f} ms")
    exit_with_verdict(has_bug)

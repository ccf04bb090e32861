"""Embeddings whose distances tie cost far more than their admission weight, so acknowledged writes exceed the lag
bound.

Usage: python3 b5_tied_distances_exceed_lag_bound.py LAGBOUND_BINARY [--control]
The second load has a Unix time in dimension 0 (cosine). --control leaves that dimension as it is.
"""

import json
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

DIMENSIONS, RECORD_COUNT, BATCH_SIZE, LAG_BOUND_SECONDS, TIMEOUT_SECONDS = 64, 30000, 200, 5, 120
generator = random.Random(1)
CENTERS = [[generator.gauss(0, 1) for _ in range(DIMENSIONS)] for _ in range(200)]


def create_batches(category: str, has_timestamp: bool) -> Any:
    operations = []
    for number in range(RECORD_COUNT):
        embedding = [round(value + 0.4 * generator.gauss(0, 1), 3) for value in generator.choice(CENTERS)]
        if has_timestamp:
            embedding[0] = 1800000000 + number
        operations.append(
            {"op": "put", "id": f"{category}{number}", "fields": {"category": category}, "embedding": embedding}
        )
    return [operations[start : start + BATCH_SIZE] for start in range(0, RECORD_COUNT, BATCH_SIZE)]


def run_scenario(cluster: Cluster, is_control: bool) -> int:
    bodies = [json.dumps({"operations": batch}).encode() for batch in create_batches("second", not is_control)]
    for batch in create_batches("first", False):
        assert not cluster.write_operations(batch)
    assert cluster.send_request("POST", "/v1/count", {})[1]["count"] == RECORD_COUNT
    time.sleep(2)

    def send_batch(body: Any) -> int:
        return sum(
            "error" not in result for result in cluster.send_request("POST", "/v1/write", body)[1].get("results", [])
        )

    with ThreadPoolExecutor(2) as pool:
        acknowledged_count = sum(pool.map(send_batch, bodies))
    end_of_writes, is_indexed, search_statuses = time.time(), threading.Event(), []

    def send_searches() -> None:
        while not is_indexed.wait(0.5):
            search_statuses.append(cluster.send_request("POST", "/v1/search", {"like_id": "first1"})[0])

    searcher = threading.Thread(target=send_searches)
    searcher.start()
    # A count succeeds once any replica of each shard has indexed the acknowledged writes.
    while time.time() - end_of_writes < TIMEOUT_SECONDS and cluster.send_request("POST", "/v1/count", {})[0] != 200:
        pass
    lag_seconds = time.time() - end_of_writes
    is_indexed.set()
    searcher.join()
    has_bug = lag_seconds > 2 * LAG_BOUND_SECONDS
    print(
        "BUG:" if has_bug else "OK:",
        f"{acknowledged_count} writes were acknowledged; the first count that covered them ended {lag_seconds:.1f} s "
        f"after the last "
        f"(bound {LAG_BOUND_SECONDS} s); meanwhile {search_statuses.count(503)} of {len(search_statuses)} bounded "
        f"searches were UNAVAILABLE",
    )
    return int(has_bug)


if __name__ == "__main__":
    os.environ.setdefault("GOMAXPROCS", "2")
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512) as started:
        exit_with_verdict(run_scenario(started, "--control" in sys.argv))

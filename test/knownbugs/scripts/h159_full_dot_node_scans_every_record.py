"""Under dot, one embedding that is 1.2 times as long makes a nearly full node scan every record for each search.

--control fills 80% of the capacity, so the node keeps its cells."""

import collections
import json
import math
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

DIMENSIONS, LOCAL_DIMENSIONS, CENTER_COUNT, BATCH_SIZE = 64, 12, 1000, 1000
MEMORY_MIB, CLIENT_COUNT, SEARCH_SECONDS = 256, 128, 6


def generate_values(count: int, deviation: float) -> list[int]:
    return [round(random.gauss(0, deviation)) for _ in range(count)]


def generate_embedding(centers: list[list[int]], length: int) -> list[int]:
    values = generate_values(LOCAL_DIMENSIONS, 100) + random.choice(centers)
    scale = length / math.hypot(*values)
    return [round(scale * value) for value in values]


def write_batch(cluster: Cluster, centers: list[list[int]], start: int) -> None:
    operations = [
        {"op": "put", "id": f"r{i}", "embedding": generate_embedding(centers, 1200 if i == 0 else 1000)}
        for i in range(start, start + BATCH_SIZE)
    ]
    errors = cluster.write_operations(operations, timeout=90)
    assert not errors, f"a write failed: {errors[0]}"


def encode_search(centers: list[list[int]]) -> bytes:
    embedding = generate_values(LOCAL_DIMENSIONS, 100) + random.choice(centers)
    return json.dumps({"embedding": embedding}).encode()


def run_searches(cluster: Cluster, requests: list[bytes], deadline: float) -> list[str]:
    outcomes = []
    while time.time() < deadline:
        status, response = cluster.send_request("POST", "/v1/search", random.choice(requests))
        outcomes.append("OK" if status == 200 else response["error"]["code"])
    return outcomes


if __name__ == "__main__":
    random.seed(1)
    centers = [generate_values(DIMENSIONS - LOCAL_DIMENSIONS, 100) for _ in range(CENTER_COUNT)]
    requests = [encode_search(centers) for _ in range(200)]
    init_flags = ["--replicas", "1", "--metric", "dot", "--dimensions", str(DIMENSIONS)]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=MEMORY_MIB, init_flags=init_flags) as cluster:
        capacity = cluster.get_status()["nodes"][0]["record_capacity"]
        starts = range(0, int(capacity * (0.8 if "--control" in sys.argv else 0.97)), BATCH_SIZE)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda start: write_batch(cluster, centers, start), starts))
        assert wait_until(lambda: cluster.get_status()["max_index_lag_ms"] == 0, 30), "the index lags after 30 s"
        status = cluster.get_status()
        print(f"{status['record_count']} of {capacity} records, warnings: {status['warnings']}")
        deadline = time.time() + SEARCH_SECONDS
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(run_searches, cluster, requests, deadline) for _ in range(CLIENT_COUNT)]
        counts = collections.Counter(outcome for future in futures for outcome in future.result())
        cpu_ms = 1000 * (cluster.get_status()["nodes"][0]["cpu_seconds"] - status["nodes"][0]["cpu_seconds"])
    has_bug = counts["OVERLOADED"] > counts.total() / 20
    print(f"{'BUG' if has_bug else 'OK'}: {dict(counts)}, {cpu_ms / max(1, counts['OK']):.1f} ms of CPU per answer")
    exit_with_verdict(has_bug)

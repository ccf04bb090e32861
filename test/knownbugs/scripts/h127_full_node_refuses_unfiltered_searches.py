"""A node in the last tenth of its capacity scans every record for unfiltered searches, and refuses them under load.

The queries lie slightly outside their cluster. --control fills 80% of the capacity, so the node keeps its cells."""

import collections
import json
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


def write_batch(cluster: Cluster, centers: list[list[int]], start: int) -> None:
    operations = [
        {"op": "put", "id": f"r{i}", "embedding": generate_values(LOCAL_DIMENSIONS, 100) + random.choice(centers)}
        for i in range(start, start + BATCH_SIZE)
    ]
    errors = cluster.write_operations(operations, timeout=90)
    assert not errors, f"a write failed: {errors[0]}"


def encode_search(centers: list[list[int]]) -> bytes:
    embedding = generate_values(LOCAL_DIMENSIONS, 100) + random.choice(centers)
    return json.dumps({"embedding": [round(random.gauss(mean, 30)) for mean in embedding]}).encode()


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
    init_flags = ["--replicas", "1", "--metric", "cosine", "--dimensions", str(DIMENSIONS)]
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

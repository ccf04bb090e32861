"""Under dot, one embedding that is 1.2 times as long makes a nearly full node scan every record for each search.

The share of refused searches depends on the machine, so the verdict compares the CPU time per answer before and after
that write. --control gives the embedding the length of the others."""

import collections
import json
import math
import os
import random
import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, wait_until, write_all

DIMENSIONS, LOCAL_DIMENSIONS, CENTER_COUNT, OFFSET_COUNT, BATCH_SIZE = 64, 12, 500, 50_000, 1000
MEMORY_MIB, CLIENT_COUNT, SEARCH_COUNT, MAX_CPU_RATIO, SETUP_TIMEOUT = 192, 128, 1500, 2, 300
LONG_COUNT = 1


def generate_values(count: int, length: int) -> list[int]:
    values = [random.gauss(0, 1) for _ in range(count)]
    scale = length / math.hypot(*values)
    return [round(scale * value) for value in values]


def generate_embeddings(offsets: list[list[int]], centers: list[list[int]], count: int) -> list[list[int]]:
    return [random.choice(offsets) + random.choice(centers) for _ in range(count)]


def build_puts(embeddings: list[list[int]], start: int) -> list[JSON]:
    return [{"op": "put", "id": f"r{i}", "embedding": embedding} for i, embedding in enumerate(embeddings, start)]


def fill_node(cluster: Cluster, offsets: list[list[int]], centers: list[list[int]]) -> None:
    def write_batch(start: int) -> None:
        operations = build_puts(generate_embeddings(offsets, centers, BATCH_SIZE), start)
        for error in cluster.write_operations(operations, timeout=SETUP_TIMEOUT):
            assert error["code"] == "CAPACITY_EXCEEDED", f"a write failed: {error}"

    capacity = wait_until(lambda: cluster.get_status().get("nodes", [{}])[0].get("record_capacity"), SETUP_TIMEOUT)
    assert capacity, f"status has no record_capacity after {SETUP_TIMEOUT} s"
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(write_batch, range(0, int(0.97 * capacity), BATCH_SIZE)))


def get_cpu_seconds(cluster: Cluster) -> float:
    with open(f"/proc/{cluster.processes[0].pid}/stat") as stat:
        user_ticks, system_ticks = stat.read().rpartition(")")[2].split()[11:13]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def measure_cpu_ms_per_answer(cluster: Cluster, requests: list[bytes]) -> float:
    def send_search(request: bytes) -> str:
        status, response = cluster.send_request("POST", "/v1/search", request)
        return "OK" if status == 200 else str(response["error"]["code"])

    is_indexed = wait_until(lambda: cluster.get_status().get("max_index_lag_ms") == 0, SETUP_TIMEOUT)
    assert is_indexed, f"the index lags after {SETUP_TIMEOUT} s"
    start_seconds = get_cpu_seconds(cluster)
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        counts = collections.Counter(pool.map(send_search, requests))
    cpu_ms = 1000 * (get_cpu_seconds(cluster) - start_seconds) / max(1, counts["OK"])
    print(f"{dict(counts)}, {cpu_ms:.1f} ms of CPU per answer")
    return cpu_ms


if __name__ == "__main__":
    random.seed(1)
    centers = [generate_values(DIMENSIONS - LOCAL_DIMENSIONS, 900) for _ in range(CENTER_COUNT)]
    offsets = [generate_values(LOCAL_DIMENSIONS, 430) for _ in range(OFFSET_COUNT)]
    queries = generate_embeddings(offsets, centers, SEARCH_COUNT)
    requests = [json.dumps({"embedding": query}).encode() for query in queries]
    scale = 1 if "--control" in sys.argv else 1.2
    scaled = [[round(scale * x) for x in embedding] for embedding in generate_embeddings(offsets, centers, LONG_COUNT)]
    init_flags = ["--replicas", "1", "--metric", "dot", "--dimensions", str(DIMENSIONS)]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=MEMORY_MIB, init_flags=init_flags) as cluster:
        fill_node(cluster, offsets, centers)
        # The first measurement may include background work that the writes caused.
        baseline_ms = min(measure_cpu_ms_per_answer(cluster, requests) for _ in range(2))
        write_all(cluster, build_puts(scaled, 0))
        ratio = measure_cpu_ms_per_answer(cluster, requests) / baseline_ms
    has_bug = ratio > MAX_CPU_RATIO
    print(f"{'BUG' if has_bug else 'OK'}: the write multiplied the CPU time per answer by {ratio:.1f}")
    exit_with_verdict(has_bug)

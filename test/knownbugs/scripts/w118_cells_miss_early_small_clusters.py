"""A node with cells misses small clusters that were written before the large cluster beside them.

--control writes the records in random order. Exact searches must find the nearest records in both cases."""

# The embeddings are deterministic. The graph depends on the scheduling of its workers.

import math
import random
import sys

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, wait_until, write_all

DIMENSIONS, LOCAL_DIMENSIONS, SMALL_CLUSTER_COUNT, SMALL_CLUSTER_SIZE = 32, 8, 500, 10
# A small cluster is at CLUSTER_DISTANCE from the subspace of the large one, and its query at QUERY_DISTANCE.
CLUSTER_DISTANCE, QUERY_DISTANCE, MIN_RECALL = 2.5, 1.4, 0.95


def add_noise(center: list[float], deviation: float) -> list[float]:
    return [round(random.gauss(mean, deviation), 3) for mean in center]


def generate_local_values() -> list[float]:
    return add_noise([0.0] * LOCAL_DIMENSIONS, 0.6)


def measure_recall(cluster: Cluster, queries: list[list[float]], is_exact: bool) -> float:
    found_count = 0
    for index, query in enumerate(queries):
        request = {"embedding": query, "exact": is_exact, "consistency": "strong"}
        status, response = cluster.send_request("POST", "/v1/search", request)
        assert status == 200, f"the search got HTTP {status}: {response}"
        found_count += sum(int(record["id"][1:]) // SMALL_CLUSTER_SIZE == index for record in response["records"])
    return found_count / (SMALL_CLUSTER_SIZE * len(queries))


def check_recall(capacity_share: float) -> None:
    random.seed(1)
    origin = [0.0] * (DIMENSIONS - LOCAL_DIMENSIONS)
    center = add_noise(origin, 1)
    embeddings, queries = [], []
    for _ in range(SMALL_CLUSTER_COUNT):
        local_values, direction = generate_local_values(), add_noise(origin, 1)
        small_center, query = (
            local_values + [mean + distance * step / math.hypot(*direction) for mean, step in zip(center, direction)]
            for distance in (CLUSTER_DISTANCE, QUERY_DISTANCE)
        )
        embeddings += [add_noise(small_center, 0.03) for _ in range(SMALL_CLUSTER_SIZE)]
        queries.append(query)
    init_flags = ["--replicas", "1", "--metric", "l2", "--dimensions", str(DIMENSIONS)]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=init_flags) as cluster:
        capacity = wait_until(lambda: cluster.get_status()["nodes"][0]["record_capacity"], 60)
        assert capacity, "status has no record_capacity after 60 s"
        large_cluster_size = int(capacity_share * capacity) - len(embeddings)
        embeddings += [generate_local_values() + center for _ in range(large_cluster_size)]
        operations: list[JSON] = [{"op": "put", "id": f"r{i}", "embedding": x} for i, x in enumerate(embeddings)]
        if "--control" in sys.argv:
            random.shuffle(operations)
        write_all(cluster, operations)
        assert wait_until(lambda: cluster.get_status().get("max_index_lag_ms") == 0, 120), "the index lags after 120 s"
        print(f"{len(operations)} of {capacity} records, warnings: {cluster.get_status().get('warnings')}")
        recall, exact_recall = (measure_recall(cluster, queries, is_exact) for is_exact in (False, True))
    assert exact_recall > 0.99, f"exact searches have a recall of {exact_recall:.3f}, expected above 0.99"
    print(f"{'BUG' if recall < MIN_RECALL else 'OK'}: recall@10 is {recall:.3f}, and {exact_recall:.3f} with exact")
    exit_with_verdict(recall < MIN_RECALL)


if __name__ == "__main__":
    check_recall(capacity_share=0.7)

"""With 18 dimensions, a query midway between two wide clusters misses some of its nearest records.

--control puts the queries in the clusters. Exact searches must find the nearest records in both cases."""

# The embeddings are deterministic. The graph depends on the scheduling of its workers.

import heapq
import math
import random
import sys

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, write_all

DIMENSIONS, CENTER_COUNT, RECORD_COUNT, QUERY_COUNT, MIN_RECALL = 18, 20, 105_000, 400, 0.95


def generate_embedding(center: list[float], deviation: float) -> list[float]:
    return [round(random.gauss(mean, deviation), 3) for mean in center]


def find_nearest_ids(embeddings: list[list[float]], query: list[float]) -> set[str]:
    distances = [math.dist(embedding, query) for embedding in embeddings]
    return {f"r{i}" for i in heapq.nsmallest(10, range(len(distances)), key=distances.__getitem__)}


def search_ids(cluster: Cluster, query: list[float], is_exact: bool) -> set[str]:
    request = {"embedding": query, "exact": is_exact, "consistency": "strong"}
    status, response = cluster.send_request("POST", "/v1/search", request)
    assert status == 200, f"the search got HTTP {status}: {response}"
    return {record["id"] for record in response["records"]}


if __name__ == "__main__":
    random.seed(1)
    origin = [0.0] * DIMENSIONS
    centers = [generate_embedding(origin, 1) for _ in range(CENTER_COUNT)]
    embeddings = [generate_embedding(random.choice(centers), 0.62) for _ in range(RECORD_COUNT)]
    operations: list[JSON] = [{"op": "put", "id": f"r{i}", "embedding": value} for i, value in enumerate(embeddings)]
    init_flags = ["--replicas", "1", "--metric", "l2", "--dimensions", str(DIMENSIONS)]
    recall = exact_recall = 0.0
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=256, init_flags=init_flags) as cluster:
        write_all(cluster, operations)
        for _ in range(QUERY_COUNT):
            first, second = random.sample(centers, 2)
            midpoint = [(a + b) / 2 for a, b in zip(first, second)]
            query = generate_embedding(first if "--control" in sys.argv else midpoint, 0.1)
            expected_ids = find_nearest_ids(embeddings, query)
            recall += len(expected_ids & search_ids(cluster, query, is_exact=False)) / (10 * QUERY_COUNT)
            exact_recall += len(expected_ids & search_ids(cluster, query, is_exact=True)) / (10 * QUERY_COUNT)
    assert exact_recall > 0.99, f"exact searches have a recall of {exact_recall:.3f}, expected above 0.99"
    print(f"{'BUG' if recall < MIN_RECALL else 'OK'}: recall@10 is {recall:.3f}, and {exact_recall:.3f} with exact")
    exit_with_verdict(recall < MIN_RECALL)

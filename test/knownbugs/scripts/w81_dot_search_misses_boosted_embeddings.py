"""Under dot, a search misses a few embeddings that are 1.5 times as long as the others, and so are its nearest.

--control gives them the length of the others. Exact searches must find the nearest records in both cases."""

# The embeddings are deterministic. The graph depends on the scheduling of its workers.

import heapq
import math
import operator
import random
import sys

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, write_all

DIMENSIONS, LOCAL_DIMENSIONS, TOPIC_COUNT, CENTER_COUNT = 64, 12, 10, 200
RECORD_COUNT, LONG_COUNT, QUERY_COUNT, MIN_RECALL = 40_000, 50, 60, 0.95


def add_noise(center: list[float], deviation: float) -> list[float]:
    return [random.gauss(mean, deviation) for mean in center]


def generate_embedding(centers: list[list[float]], length: float) -> list[float]:
    center = random.choice(centers)
    values = add_noise(center[:LOCAL_DIMENSIONS], 0.6) + center[LOCAL_DIMENSIONS:]
    scale = length / math.hypot(*values)
    return [round(scale * value, 4) for value in values]


def find_nearest_ids(embeddings: list[list[float]], query: list[float]) -> set[str]:
    products = [sum(map(operator.mul, embedding, query)) for embedding in embeddings]
    return {f"r{i}" for i in heapq.nlargest(10, range(len(products)), key=products.__getitem__)}


def search_ids(cluster: Cluster, query: list[float], is_exact: bool) -> set[str]:
    request = {"embedding": query, "exact": is_exact, "consistency": "strong"}
    status, response = cluster.send_request("POST", "/v1/search", request)
    assert status == 200, f"the search got HTTP {status}: {response}"
    return {record["id"] for record in response["records"]}


if __name__ == "__main__":
    random.seed(1)
    topics = [add_noise([0.0] * DIMENSIONS, 1) for _ in range(TOPIC_COUNT)]
    centers = [add_noise(topics[i % TOPIC_COUNT], 0.5) for i in range(CENTER_COUNT)]
    embeddings = [generate_embedding(centers, 1) for _ in range(RECORD_COUNT)]
    embeddings += [generate_embedding(centers, 1 if "--control" in sys.argv else 1.5) for _ in range(LONG_COUNT)]
    random.shuffle(embeddings)
    operations: list[JSON] = [{"op": "put", "id": f"r{i}", "embedding": value} for i, value in enumerate(embeddings)]
    init_flags = ["--replicas", "1", "--metric", "dot", "--dimensions", str(DIMENSIONS)]
    recall = exact_recall = 0.0
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=256, init_flags=init_flags) as cluster:
        write_all(cluster, operations)
        for _ in range(QUERY_COUNT):
            query = generate_embedding(centers, 1)
            expected_ids = find_nearest_ids(embeddings, query)
            recall += len(expected_ids & search_ids(cluster, query, is_exact=False)) / (10 * QUERY_COUNT)
            exact_recall += len(expected_ids & search_ids(cluster, query, is_exact=True)) / (10 * QUERY_COUNT)
    assert exact_recall > 0.99, f"exact searches have a recall of {exact_recall:.3f}, expected above 0.99"
    print(f"{'BUG' if recall < MIN_RECALL else 'OK'}: recall@10 is {recall:.3f}, and {exact_recall:.3f} with exact")
    exit_with_verdict(recall < MIN_RECALL)

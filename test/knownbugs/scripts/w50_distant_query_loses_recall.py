"""An l2 search has a recall@10 of about 0.6 if its query is far from all records, relative to their spread.

Each component of a record is 1,000 plus unit noise, and each component of a query is unit noise.
--control gives the queries the offset of the records. Exact searches must find the nearest records in both cases."""

# The embeddings are deterministic. The graph depends on the scheduling of its workers.

import heapq
import math
import random
import sys

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, write_all

DIMENSIONS, RECORD_COUNT, QUERY_COUNT, OFFSET, MIN_RECALL = 64, 12_000, 50, 1000, 0.95


def generate_embedding(offset: int) -> list[float]:
    """Returns components that float32 represents exactly."""
    return [offset + round(random.gauss(0, 1) * 1024) / 1024 for _ in range(DIMENSIONS)]


def find_nearest_ids(embeddings: dict[str, list[float]], query: list[float]) -> set[str]:
    return set(heapq.nsmallest(10, embeddings, key=lambda record_id: math.dist(embeddings[record_id], query)))


def search_ids(cluster: Cluster, query: list[float], is_exact: bool) -> set[str]:
    request = {"embedding": query, "exact": is_exact, "consistency": "strong"}
    status, response = cluster.send_request("POST", "/v1/search", request)
    assert status == 200, f"the search got HTTP {status}: {response}"
    return {record["id"] for record in response["records"]}


if __name__ == "__main__":
    random.seed(1)
    embeddings = {f"r{i}": generate_embedding(OFFSET) for i in range(RECORD_COUNT)}
    operations: list[JSON] = [{"op": "put", "id": key, "embedding": value} for key, value in embeddings.items()]
    init_flags = ["--replicas", "1", "--metric", "l2", "--dimensions", str(DIMENSIONS)]
    recall = exact_recall = 0.0
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=init_flags) as cluster:
        write_all(cluster, operations)
        for _ in range(QUERY_COUNT):
            query = generate_embedding(OFFSET if "--control" in sys.argv else 0)
            expected_ids = find_nearest_ids(embeddings, query)
            recall += len(expected_ids & search_ids(cluster, query, is_exact=False)) / (10 * QUERY_COUNT)
            exact_recall += len(expected_ids & search_ids(cluster, query, is_exact=True)) / (10 * QUERY_COUNT)
    assert exact_recall > 0.99, f"exact searches have a recall of {exact_recall:.3f}, expected above 0.99"
    print(f"{'BUG' if recall < MIN_RECALL else 'OK'}: recall@10 is {recall:.3f}, and {exact_recall:.3f} with exact")
    exit_with_verdict(recall < MIN_RECALL)

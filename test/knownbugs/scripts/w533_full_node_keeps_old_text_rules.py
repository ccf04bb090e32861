"""A node that release 0.6.0 has filled cannot rebuild its text index, so "25cm" still does not find "25㎝".

--control upgrades a node with one record."""

# Deterministic.
import os
import random
import sys

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all, write_schema

BATCH_SIZE = 100
WORDS = [f"w{i}" for i in range(100_000)]


def fill_cluster(cluster: Cluster) -> None:
    errors: list[JSON] = []
    while not errors:
        texts = [" ".join(random.sample(WORDS, 200)) for _ in range(BATCH_SIZE)]
        errors = cluster.write_operations(
            [{"op": "put", "id": random.randbytes(8).hex(), "fields": {"title": text}} for text in texts],
            timeout=SETUP_TIMEOUT,
        )
    assert errors[0]["code"] == "CAPACITY_EXCEEDED", errors[0]


def count_matches(cluster: Cluster) -> int | None:
    text = {"query": "25cm", "match": "all", "typos": False}
    status, body = cluster.send_request("POST", "/v1/count", {"filter": {"$text": text}})
    assert status != 400, body
    return body.get("count")


def is_rebuild_suspended(cluster: Cluster) -> bool:
    return any("free index memory" in warning for warning in cluster.get_status().get("warnings", []))


if __name__ == "__main__":
    flags = ["--replicas", "1", "--shards", "1", "--dimensions", "2", "--schema", write_schema({"title": "text"})]
    with Cluster(os.environ["LAGBOUND_PREVIOUS_BINARY"], BASE_PORT, 1, 128, flags) as cluster:
        write_all(cluster, [{"op": "put", "id": "ruler", "fields": {"title": "25㎝"}}])
        if not IS_CONTROL:
            fill_cluster(cluster)
        cluster.stop_node(0)
        cluster.binary = sys.argv[1]
        cluster.start_node(0)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "n0 is not ready after its upgrade"
        has_ended = wait_until(lambda: count_matches(cluster) or is_rebuild_suspended(cluster), SETUP_TIMEOUT)
        assert has_ended, f"the rebuild is neither complete nor suspended after {SETUP_TIMEOUT} s"
        counts = wait_until(lambda: {count_matches(cluster)} - {None}, SETUP_TIMEOUT)
    assert counts, "the count failed"
    count = counts.pop()
    report_verdict(count == 0, f"after the upgrade, 25cm matches {count} records")

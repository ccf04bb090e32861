"""With source versions, a named embedding that a later put omits stays or not, by the order of delivery.

--control gives that put a null for the embedding."""

# Deterministic.
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, read_record, run_until_success, write_all

if __name__ == "__main__":
    image = {"embeddings": {"image": None}} if "--control" in sys.argv else {}
    events = [
        {"op": "put", "source_version": 1, "embedding": [1, 0], "embeddings": {"image": [3, 4]}},
        {"op": "put", "source_version": 3, "embedding": [0, 1], **image},
        {"op": "delete", "source_version": 2},
    ]
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1", "--dimensions", "2"]) as cluster:
        run_until_success(cluster, "embedding", "add", "image", "--dimensions", "2")
        write_all(cluster, [{**event, "id": "m1"} for event in events])
        status, record = read_record(cluster, "m1")
    assert status == 200, f"the read got HTTP {status}: {record}"
    stored = record.get("embeddings", {}).get("image")
    print(f"{'BUG' if stored else 'OK'}: the record has the image {stored}, expected that of the last row, None")
    exit_with_verdict(bool(stored))

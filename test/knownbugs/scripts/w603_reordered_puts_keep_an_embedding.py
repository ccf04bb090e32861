"""With source versions, a named embedding that a later put omits stays or not, by the order of delivery.

--control gives that put a null for the embedding."""

# Deterministic.
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    image = {"embeddings": {"image": None}} if "--control" in sys.argv else {}
    events = [
        {"op": "put", "source_version": 1, "embedding": [1, 0], "embeddings": {"image": [3, 4]}},
        {"op": "put", "source_version": 3, "embedding": [0, 1], **image},
        {"op": "delete", "source_version": 2},
    ]
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1", "--dimensions", "2"]) as cluster:
        assert cluster.send_request("PUT", "/v1/embeddings/image", {"dimensions": 2})[0] == 200
        assert not cluster.write_operations([{**event, "id": "m1"} for event in events])
        stored = cluster.send_request("GET", "/v1/records/m1")[1].get("embeddings", {}).get("image")
    print(f"{'BUG' if stored else 'OK'}: the record has the image {stored}, expected that of the last row, None")
    exit_with_verdict(bool(stored))

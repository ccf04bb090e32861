"""A payload that is nested over 10,000 deep fails the other operations of its batch.

--control nests it 9,000 deep, which fails only its operation."""

# Deterministic.

import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

if __name__ == "__main__":
    depth = 9000 if "--control" in sys.argv else 10_001
    member = b'"payload": ' + b"[" * depth + b"]" * depth
    body = b'{"operations": [{"op": "put", "id": "a", ' + member + b'}, {"op": "put", "id": "b"}]}'
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "first"}])
        status, response = cluster.send_request("POST", "/v1/write", body)
    assert status in (200, 400), f"the batch got HTTP {status}: {response}"
    print(f"{'BUG' if status == 400 else 'OK'}: the batch got HTTP {status}: {response}")
    exit_with_verdict(status == 400)

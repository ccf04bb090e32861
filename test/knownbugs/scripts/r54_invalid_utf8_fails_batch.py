"""Invalid UTF-8 in the payload of one operation fails the other operations of its batch.

--control sends the escape of an unpaired surrogate in a keyword, which fails only its operation."""

# Deterministic.

import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

if __name__ == "__main__":
    member = rb'"fields": {"seller": "\ud83d"}' if "--control" in sys.argv else b'"payload": "\xff"'
    body = b'{"operations": [{"op": "put", "id": "a", ' + member + b'}, {"op": "put", "id": "b"}]}'
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "first"}])
        status, response = cluster.send_request("POST", "/v1/write", body)
    assert status in (200, 400), f"the batch got HTTP {status}: {response}"
    print(f"{'BUG' if status == 400 else 'OK'}: the batch got HTTP {status}: {response}")
    exit_with_verdict(status == 400)

"""A plain HTTP client reads a record without its embedding, and erases that with a put that has no if_version.

--control sends if_version."""
# Deterministic.

import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1", "--dimensions", "2"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "m1", "fields": {"price": 1}, "embedding": [1, 2]}])
        (record,) = cluster.send_request("POST", "/v1/read", {"ids": ["m1"]})[1]["records"]
        condition = {"if_version": record["version"]} if "--control" in sys.argv else {}
        cluster.write_operations([{"op": "put", "id": "m1", "fields": record["fields"] | {"price": 2}, **condition}])
        status, record = cluster.send_request("GET", "/v1/records/m1")
        assert status == 200, record
    print(f"{'OK' if 'embedding' in record else 'BUG'}: the record is {record}")
    exit_with_verdict("embedding" not in record)

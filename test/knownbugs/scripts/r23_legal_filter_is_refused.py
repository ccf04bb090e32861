"""A count of 15.6 MB, within every documented limit, gets HTTP 413 from an empty 128 MiB node.

--control sends 3.9 MB."""

import random
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

if __name__ == "__main__":
    condition = {operator: [random.randbytes(120).hex() for _ in range(1000)] for operator in ("in", "not_in")}
    body = {"filter": {"$or": [{"seller": condition, "category": condition}] * (4 if "--control" in sys.argv else 16)}}
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        statuses = wait_until(lambda: {cluster.send_request("POST", "/v1/count", body)[0]} & {200, 413}, 60)
    assert statuses, "no count got HTTP 200 or 413"
    print(f"{'BUG' if 413 in statuses else 'OK'}: the count got HTTP {min(statuses)}")
    exit_with_verdict(413 in statuses)

"""A count of 15.6 MB, within every documented limit, gets HTTP 413 from a 128 MiB node with 40,000 records.

--control sends 3.9 MB."""

# Deterministic.

import random
import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import exit_with_verdict, wait_until, write_all

if __name__ == "__main__":
    condition = {operator: [random.randbytes(120).hex() for _ in range(1000)] for operator in ("in", "not_in")}
    body = {"filter": {"$or": [{"seller": condition, "category": condition}] * (4 if "--control" in sys.argv else 16)}}
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1", "--dimensions", "64"]) as cluster:
        # Without records, the verdict would depend on how much of the executable is resident.
        write_all(
            cluster, [{"op": "put", "id": str(i), "embedding": list(random.randbytes(64))} for i in range(40_000)]
        )
        assert wait_until(cluster.count_records, SETUP_TIMEOUT), "no count succeeded"
        statuses = wait_until(lambda: {cluster.send_request("POST", "/v1/count", body)[0]} & {200, 413}, SETUP_TIMEOUT)
    assert statuses, "no count got HTTP 200 or 413"
    print(f"{'BUG' if 413 in statuses else 'OK'}: the count got HTTP {min(statuses)}")
    exit_with_verdict(413 in statuses)

"""32 callers of a query that matches 20 records get OVERLOADED from a healthy cluster if its limit is 257.

--control has a limit of 256."""
# Needs idle cores.

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict, write_all

CALLER_COUNT = 32


def send_queries(cluster: Cluster) -> list[int]:
    body = {"filter": {"seller": "s1"}, "limit": 256 if IS_CONTROL else 257}
    return [cluster.send_request("POST", "/v1/query", body)[0] for _ in range(20)]


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, 3, 256, ["--dimensions", "4", "--shards", "256"]) as cluster:
        write_all(cluster, [{"op": "put", "id": f"r{i}", "fields": {"seller": f"s{i % 100}"}} for i in range(2000)])
        time.sleep(3)
        with ThreadPoolExecutor(CALLER_COUNT) as executor:
            statuses = [status for batch in executor.map(send_queries, [cluster] * CALLER_COUNT) for status in batch]
    report_verdict(429 in statuses, f"{statuses.count(429)} of {len(statuses)} queries got OVERLOADED")

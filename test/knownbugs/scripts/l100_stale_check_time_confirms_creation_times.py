"""A schedule that directly follows its field's declaration accepts current creation times, and deletes their records.

There is no fault, and all clocks are correct. --control sets the schedule after the index is ready."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

RECORD_COUNT = 100


def write_creation_times(cluster: Cluster) -> None:
    for i in range(RECORD_COUNT):
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": {"created_at": int(time.time())}}])
        time.sleep(0.03)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster, ThreadPoolExecutor() as executor:
        time.sleep((0.92 - time.time()) % 1)  # Most of the index build is then in later Unix seconds.
        assert cluster.send_request("PUT", "/v1/indexes/created_at", {"type": "int64"})[0] == 200
        writer = executor.submit(write_creation_times, cluster)
        if "--control" in sys.argv:
            assert wait_until(lambda: all(index["state"] == "ready" for index in cluster.get_status()["indexes"]), 60)
        status, body = cluster.send_request("PUT", "/v1/expiry", {"field": "created_at", "interval_seconds": 2})
        writer.result()
        time.sleep(5)
        record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1]["count"]
    has_bug = record_count < RECORD_COUNT
    print(f"{'BUG' if has_bug else 'OK'}: HTTP {status}, and {record_count} of {RECORD_COUNT} records remain")
    exit_with_verdict(has_bug)

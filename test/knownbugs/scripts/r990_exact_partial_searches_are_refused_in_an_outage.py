"""In the first seconds of an outage, some of 20 cheap exact searches a second with allow_partial get OVERLOADED.

--control omits exact."""
# Needs idle cores.

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict, write_all

SEARCHES_PER_SECOND, SEARCH_COUNT = 20, 160


def send_search(cluster: Cluster, number: int) -> int:
    time.sleep(number / SEARCHES_PER_SECOND)
    body = {"embedding": [1, 1, 1, 1], "allow_partial": True, "exact": not IS_CONTROL}
    return cluster.send_request("POST", "/v1/search", body)[0]


if __name__ == "__main__":
    os.environ["GOMAXPROCS"] = "2"
    with Cluster(sys.argv[1], BASE_PORT, 6, 256, ["--dimensions", "4"]) as cluster:
        write_all(cluster, [{"op": "put", "id": f"r{i}", "embedding": [1, 2, 3, i]} for i in range(200)])
        time.sleep(3)
        for index in sorted(next(nodes for nodes in cluster.list_shard_nodes() if 0 not in nodes))[:2]:
            cluster.processes[index].send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(SEARCH_COUNT) as executor:
            statuses = list(executor.map(lambda number: send_search(cluster, number), range(SEARCH_COUNT)))
    report_verdict(429 in statuses, f"{statuses.count(429)} of {SEARCH_COUNT} searches got OVERLOADED")

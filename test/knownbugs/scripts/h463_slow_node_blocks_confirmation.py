"""After a reboot of all machines, one node with a round trip of 600 ms keeps its healthy peers from serving.

--control gives that node a round trip of 200 ms."""

import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import IS_CONTROL, report_verdict, wait_until, write_all

SLOW_INDEX, OUTAGE_SECONDS = 2, 20

if __name__ == "__main__":
    cluster = Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], peer_offset=PROXY_OFFSET)
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        write_all(cluster, [{"op": "put", "id": "a"}])
        for index in range(3):
            cluster.stop_node(index, 9)
            cluster.clear_run_directory(index)
        proxies[SLOW_INDEX].delay_seconds = 0.1 if IS_CONTROL else 0.3
        for index in range(3):
            cluster.start_node(index)
        assert wait_until(cluster.is_listening, SETUP_TIMEOUT), "a node has not started"
        has_bug = not wait_until(cluster.count_records, OUTAGE_SECONDS)
        proxies[SLOW_INDEX].delay_seconds = 0
        assert wait_until(cluster.count_records, SETUP_TIMEOUT), "counts still fail without the delay"
    report_verdict(
        has_bug, f"counts failed for {OUTAGE_SECONDS} s, until the delay ended" if has_bug else "a count succeeded"
    )

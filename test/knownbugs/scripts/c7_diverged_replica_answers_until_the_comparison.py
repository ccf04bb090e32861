"""A follower receives a write with altered bytes, as faulty memory would cause. It returns the altered record until
its next comparison of digests.

--control alters nothing."""
# The read races with the comparison.

import sys
import time

from cluster import BASE_PORT, Cluster
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import IS_CONTROL, report_verdict, wait_for_leader, write_all

WRITTEN, ALTERED, READ_SECONDS = "price is 5", "price is 7", 5

if __name__ == "__main__":
    cluster = Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], peer_offset=PROXY_OFFSET)
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        write_all(cluster, [{"op": "put", "id": "first"}])
        leader_index = wait_for_leader(cluster)
        follower_index = (leader_index + 1) % cluster.node_count
        if not IS_CONTROL:
            proxies[follower_index].replacement = (WRITTEN.encode(), ALTERED.encode())
        write_all(cluster, [{"op": "put", "id": "sold", "payload": WRITTEN}], leader_index)
        start_time, wrong_seconds = time.monotonic(), 0.0
        # The proxy would also alter the answers of other replicas. A copy of the write follows its acknowledgment.
        time.sleep(0.05)
        proxies[follower_index].replacement = None
        while (elapsed_seconds := time.monotonic() - start_time) < READ_SECONDS:
            if cluster.send_request("GET", "/v1/records/sold", index=follower_index)[1].get("payload") == ALTERED:
                wrong_seconds = elapsed_seconds
    report_verdict(wrong_seconds > 0, f"n{follower_index} returned an altered record for {wrong_seconds:.2f} s")

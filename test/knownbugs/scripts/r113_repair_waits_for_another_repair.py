"""One of four nodes is lost, and the peer links are slow. The repair whose destination is the last ready node does not
start while the others run.

--control does not limit the links."""

import base64
import os
import sys

from cluster import BASE_PORT, Cluster
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import exit_with_verdict, wait_until, write_all

SHARD_COUNT, RECORD_COUNT, BYTES_PER_SECOND, START_TIMEOUT = 4, 800, 100_000, 10
SURVIVORS = {"n0", "n1", "n2"}


def count_waiting_shards() -> int:
    """Returns the number of shards of which some survivor has no replica, not even an incomplete one."""
    shards = wait_until(lambda: cluster.get_status().get("shards"), 120)
    assert shards, "status lists no shard"
    return sum(not SURVIVORS <= {replica["node"] for replica in shard["replicas"]} for shard in shards)


if __name__ == "__main__":
    cluster = Cluster(sys.argv[1], BASE_PORT, 4, init_flags=["--shards", str(SHARD_COUNT)], peer_offset=PROXY_OFFSET)
    cluster.node_flags = ["--replace-after", "5s"]
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        payload = base64.b64encode(os.urandom(15_000)).decode()
        operations = [{"op": "put", "id": f"m{i}", "payload": payload} for i in range(RECORD_COUNT)]
        write_all(cluster, operations, batch_size=20)
        initial_count = count_waiting_shards()
        cluster.stop_node(3)
        for proxy in proxies:
            proxy.bytes_per_second = 0 if "--control" in sys.argv else BYTES_PER_SECOND
        wait_until(lambda: count_waiting_shards() < initial_count, 120)
        wait_until(lambda: count_waiting_shards() == 0, START_TIMEOUT)
        waiting_count = count_waiting_shards()
    has_bug = 0 < waiting_count < initial_count
    summary = f"{waiting_count} of {initial_count} repairs have not started {START_TIMEOUT} s after the first"
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

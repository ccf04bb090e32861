"""A node receives 800 kbit/s from each peer, while clients write more. Its replica falls behind the lag bound.

--control does not limit the link."""

import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import exit_with_verdict, wait_for_leader, write_all

BYTES_PER_SECOND, WRITE_SECONDS, LAG_BOUND_SECONDS = 100_000, 20, 5


def get_record_count(cluster: Cluster, index: int) -> int | None:
    """Returns how many records the node at index reports for itself, or None without a report."""
    nodes = cluster.get_status(index).get("nodes", [])
    return next((int(node["record_count"]) for node in nodes if node["name"] == f"n{index}"), None)


if __name__ == "__main__":
    cluster = Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], peer_offset=PROXY_OFFSET)
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        follower = 1 if wait_for_leader(cluster) == 2 else 2
        proxies[follower].bytes_per_second = 0 if "--control" in sys.argv else BYTES_PER_SECOND
        written_count, deadline = 0, time.time() + WRITE_SECONDS
        while time.time() < deadline:
            operation: JSON = {"op": "put", "id": f"m{written_count}", "payload": {"text": "x" * 20_000}}
            write_all(cluster, [operation])
            written_count += 1
            time.sleep(0.03)
        time.sleep(2 * LAG_BOUND_SECONDS)
        count = get_record_count(cluster, follower)
    has_bug = count is not None and count < written_count
    summary = f"n{follower} has {count} of {written_count} records {2 * LAG_BOUND_SECONDS} s after the last write"
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

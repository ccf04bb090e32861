"""Over peer links of 2 Mbit/s, a batch of 900 KB causes elections and does not commit, although it takes 4 s to send.

--control writes the same records one at a time."""

import random
import sys

from cluster import BASE_PORT, JSON, Cluster
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import exit_with_verdict, write_all

BYTES_PER_SECOND, WRITE_TIMEOUT = 250_000, 25


def count_leader_changes(cluster: Cluster) -> int:
    with open(f"{cluster.directory}/n0.log") as log:
        return log.read().count("the group has a leader")


if __name__ == "__main__":
    operations: list[JSON] = [
        {"op": "put", "id": f"m{i}", "payload": {"text": random.randbytes(30_000).hex()}} for i in range(15)
    ]
    batches = [[operation] for operation in operations] if "--control" in sys.argv else [operations]
    cluster = Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], peer_offset=PROXY_OFFSET)
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        write_all(cluster, [{"op": "put", "id": "first"}])
        for proxy in proxies:
            proxy.bytes_per_second = BYTES_PER_SECOND
        initial_count = count_leader_changes(cluster)
        error_count = sum(len(cluster.write_operations(batch, timeout=WRITE_TIMEOUT)) for batch in batches)
        change_count = count_leader_changes(cluster) - initial_count
    summary = f"{error_count} puts failed for {WRITE_TIMEOUT} s, during {change_count} leader changes"
    print(("BUG: " if error_count else "OK: ") + summary)
    exit_with_verdict(error_count)

"""Over peer links of 2 Mbit/s, a node's first batch of 900 KB causes elections.

--control sends the same records one at a time."""
# Needs idle cores.

import random
import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import IS_CONTROL, report_verdict, write_all

BYTES_PER_SECOND, RECORD_COUNT, RECORD_BYTES = 250_000, 300, 3000


def get_highest_term(cluster: Cluster) -> int:
    return int(max(max(cluster.list_metric_values("lagbound_replica_term", index)) for index in cluster.processes))


if __name__ == "__main__":
    cluster = Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], peer_offset=PROXY_OFFSET)
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        time.sleep(5)  # The leadership moves to its preferred node.
        first_term = get_highest_term(cluster)
        for proxy in proxies:
            proxy.bytes_per_second = BYTES_PER_SECOND
        puts: list[JSON] = [
            {"op": "put", "id": f"m{i}", "payload": random.randbytes(RECORD_BYTES // 2).hex()}
            for i in range(RECORD_COUNT)
        ]
        write_all(cluster, puts, batch_size=1 if IS_CONTROL else RECORD_COUNT)
        election_count = get_highest_term(cluster) - first_term
    report_verdict(election_count > 0, f"the writes caused {election_count} elections")

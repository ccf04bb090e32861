"""When the link of a leader becomes congested, writes take over 1.5 times as long as when that node is paused.

--control pauses the node in both measurements."""
# Needs idle cores.

import signal
import sys
import time

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream, list_ids
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import IS_CONTROL, report_verdict

BYTES_PER_SECOND, LOAD_SECONDS, MAX_FACTOR = 50_000, 10, 1.5


def measure_write_p99_ms(base_port: int, is_congested: bool) -> int:
    cluster = Cluster(sys.argv[1], base_port, init_flags=["--shards", "1"], peer_offset=PROXY_OFFSET)
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        time.sleep(5)  # The leadership moves to its preferred node.
        leader = int(cluster.get_status()["shards"][0]["leader"][1:])
        sender = LoadSender(cluster, [index for index in range(cluster.node_count) if index != leader])
        results = sender.start_streams([Stream("put", 50, list_ids(10_000), 10, uses_http=True)], LOAD_SECONDS)
        time.sleep(2)
        if is_congested:
            proxies[leader].bytes_per_second = BYTES_PER_SECOND
        else:
            cluster.processes[leader].send_signal(signal.SIGSTOP)
        return results.result()[0].compute_latency_ms(0.99)


if __name__ == "__main__":
    paused_ms = measure_write_p99_ms(BASE_PORT, is_congested=False)
    congested_ms = measure_write_p99_ms(BASE_PORT + 100, is_congested=not IS_CONTROL)
    report_verdict(congested_ms > MAX_FACTOR * paused_ms, f"the p99 of writes was {congested_ms} ms, not {paused_ms}")

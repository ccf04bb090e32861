"""A node that stalls for 400 ms of every second is never slow, keeps its leaderships, and delays all searches.

--control keeps the node stopped."""

# Needs idle cores.
import sys

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream, put_records
from stalls import stall_node
from support import IS_CONTROL, report_verdict

STALLING_INDEX, LOAD_SECONDS = 4, 40

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=6, memory_mib=512) as cluster:
        sender, ids = LoadSender(cluster, [0, 1, 2]), put_records(cluster, 3000)
        with stall_node(cluster, STALLING_INDEX, 3600 if IS_CONTROL else 0.4, run_seconds=0.6):
            searches, _ = sender.run_streams(
                [Stream("search", 100), Stream("put", 30, ids, batch_size=20)], LOAD_SECONDS
            )
            led_count = sum(shard["leader"] == f"n{STALLING_INDEX}" for shard in cluster.get_status()["shards"])
    latency_ms = searches.select_second_half().compute_latency_ms(0.9)
    summary = f"after {LOAD_SECONDS} s, the node leads {led_count} shards, and searches have a p90 of {latency_ms} ms"
    report_verdict(led_count > 0 and latency_ms > 150, summary)

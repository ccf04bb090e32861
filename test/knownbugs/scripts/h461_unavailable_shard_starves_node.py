"""While a shard has no majority, nodes refuse searches with allow_partial, and key reads of the other shards.

--control kills only one node of the copyset."""

# Needs idle cores.
import os
import sys

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream
from shard_outage import ENDPOINT_INDEXES, NODE_COUNT, stop_last_copyset
from support import report_verdict

if __name__ == "__main__":
    os.environ["GOMAXPROCS"] = "4"  # The limit on a node's calls is proportional to it.
    with Cluster(sys.argv[1], BASE_PORT, NODE_COUNT, memory_mib=512) as cluster:
        sender = LoadSender(cluster, ENDPOINT_INDEXES)
        available_ids, _ = stop_last_copyset(cluster)
        streams = [
            Stream("get", 100, available_ids, uses_http=True),
            Stream("search", 30, allow_partial=True, uses_http=True),
            Stream("search", 300, uses_http=True),
        ]
        reads, searches = sender.run_streams(streams, 10)[:2]
    has_bug = max(reads.compute_failed_share(), searches.compute_failed_share()) > 0.05
    report_verdict(has_bug, f"searches with allow_partial: {searches}; key reads of available shards: {reads}")

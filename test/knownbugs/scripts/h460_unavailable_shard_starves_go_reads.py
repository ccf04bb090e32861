"""A Go client's reads of available shards are refused while its other reads wait for a shard without a majority.

--control kills only one node of the copyset."""

# Needs idle cores.
import sys

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream
from shard_outage import ENDPOINT_INDEXES, NODE_COUNT, stop_last_copyset
from support import report_verdict

LOAD_SECONDS = 15

if __name__ == "__main__":
    # The large memory limit keeps the nodes' request memory out of the result. They use about 60 MiB each.
    with Cluster(sys.argv[1], BASE_PORT, NODE_COUNT, memory_mib=4096) as cluster:
        sender = LoadSender(cluster, ENDPOINT_INDEXES)
        available_ids, affected_ids = stop_last_copyset(cluster)
        second_client = sender.start_streams([Stream("get", 100, available_ids)], LOAD_SECONDS)
        result, _ = sender.run_streams(
            [Stream("get", 800, available_ids), Stream("get", 400, affected_ids)], LOAD_SECONDS
        )
        (reference,) = second_client.result()
    has_bug = result.compute_failed_share() > 0.05 and reference.compute_failed_share() < 0.01
    report_verdict(has_bug, f"reads of available shards: {result}; in a client that reads no others: {reference}")

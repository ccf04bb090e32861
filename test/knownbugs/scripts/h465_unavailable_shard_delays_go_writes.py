"""A Go client's writes to available shards take seconds while its other writes wait for a shard without a majority.

--control kills only one node of the copyset."""

# Needs idle cores.
import sys

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream
from shard_outage import ENDPOINT_INDEXES, NODE_COUNT, stop_last_copyset
from support import report_verdict

LOAD_SECONDS = 20

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, NODE_COUNT, memory_mib=512) as cluster:
        sender = LoadSender(cluster, ENDPOINT_INDEXES)
        available_ids, affected_ids = stop_last_copyset(cluster)
        second_client = sender.start_streams([Stream("put", 20, available_ids)], LOAD_SECONDS)
        result, _ = sender.run_streams(
            [Stream("put", 200, available_ids), Stream("put", 400, affected_ids)], LOAD_SECONDS
        )
        (reference,) = second_client.result()
    latency_ms, reference_ms = result.compute_latency_ms(0.9), reference.compute_latency_ms(0.9)
    print(f"the first client: {result}; the second client: {reference}")
    summary = f"writes to available shards have a p90 of {latency_ms} ms, and {reference_ms} ms in the second client"
    report_verdict(latency_ms > 1000, summary)

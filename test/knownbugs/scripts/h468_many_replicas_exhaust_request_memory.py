"""Empty 128 MiB nodes with 1,024 replicas refuse five batches a second for lack of request memory.

--control gives the nodes 512 MiB."""

# Needs idle cores.
import os
import sys

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream, list_ids
from support import IS_CONTROL, report_verdict

if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:5])
    memory_mib = 512 if IS_CONTROL else 128
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=memory_mib, init_flags=["--shards", "1024"]) as cluster:
        streams = [Stream("put", 5, list_ids(20_000), batch_size=100), Stream("search", 2)]
        writes, _ = LoadSender(cluster, [0, 1]).run_streams(streams, 15)
        peak_mib = max(cluster.get_peak_mib(index) for index in range(3))
    refused_count = sum("request memory" in error for error in writes.list_errors())
    summary = (
        f"at a peak of {peak_mib:.0f} of {memory_mib} MiB, {refused_count} batches lacked request memory: {writes}"
    )
    report_verdict(refused_count > len(writes.samples) / 5, summary)

"""With syncs of 200 ms on a majority, a Go client's hedges turn a light write load into an overload.

--control delays no sync."""

# Needs idle cores.
import sys
from contextlib import ExitStack

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream, list_ids
from slow_disk import delay_syncs
from support import IS_CONTROL, report_verdict

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512) as cluster, ExitStack() as stack:
        sender = LoadSender(cluster, [0, 1, 2], timeout_seconds=15)
        delay_syncs(cluster, 200, stack, [] if IS_CONTROL else [1, 2])
        (writes,) = sender.run_streams([Stream("put", 60, list_ids(50_000), batch_size=50)], 50)
    result = writes.select_second_half()
    report_verdict(result.compute_failed_share() > 0.1, f"the batches of the last 25 s: {result}")

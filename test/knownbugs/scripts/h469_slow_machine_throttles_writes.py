"""A healthy majority limits its writes to the rate of a slow machine, if that machine's slowness began with a pause.

--control omits the pause of 4 s."""

# Needs idle cores.
import os
import sys
import time

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream, list_ids
from stalls import stall_node
from support import IS_CONTROL, report_verdict

SLOW_INDEX, LOAD_SECONDS = 2, 60

if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:5])  # The slow node must be slower than the load.
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512) as cluster:
        sender = LoadSender(cluster, [0, 1], timeout_seconds=3)
        load = sender.start_streams([Stream("put", 80, list_ids(100_000), batch_size=100)], LOAD_SECONDS)
        time.sleep(3)
        with stall_node(cluster, SLOW_INDEX, 0.18, run_seconds=0.02, first_stall_seconds=0 if IS_CONTROL else 4):
            result = load.result()[0].select_second_half()
            nodes = cluster.get_status()["nodes"][:SLOW_INDEX]
    refusal_count = sum(node["refusal_counts"].get("replica_catch_up", 0) for node in nodes)
    summary = f"the healthy nodes counted {refusal_count} refusals for replica_catch_up; the last 30 s: {result}"
    report_verdict(result.compute_failed_share() > 0.25 and refusal_count > 100, summary)

"""If a leader fails while another voter has slow syncs, the survivors split their first vote, and then wait for 5 s.

--control has the same slow disk, but no writes in progress when the leader fails."""

# Needs idle cores.
import sys
import time
from contextlib import ExitStack

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from load import LoadSender, Stream, put_records
from slow_disk import delay_syncs
from support import IS_CONTROL, report_verdict, wait_until

KILLED_INDEX, SLOW_INDEX, SYNC_MS = 1, 2, 500
MAX_ELECTION_SECONDS = 12 * SYNC_MS / 1000  # A pre-vote and a vote each wait for at most two syncs of the slow node.

if __name__ == "__main__":
    with (
        Cluster(sys.argv[1], BASE_PORT, memory_mib=512, init_flags=["--shards", "12"]) as cluster,
        ExitStack() as stack,
    ):
        sender, ids = LoadSender(cluster, [0], timeout_seconds=15), put_records(cluster, 1000)
        delay_syncs(cluster, SYNC_MS, stack, [SLOW_INDEX])
        load = sender.start_streams([Stream("put", 10, ids, batch_size=10)], 4 if IS_CONTROL else 30)
        time.sleep(12)
        leaders = {shard["leader"] for shard in cluster.get_status()["shards"]}
        cluster.stop_node(KILLED_INDEX, 9)
        start = time.monotonic()
        time.sleep(0.2)
        assert wait_until(lambda: set(cluster.list_metric_values("lagbound_replica_has_leader")) == {1}, SETUP_TIMEOUT)
        seconds = time.monotonic() - start
        load.result()
    summary = f"with the former leaders {sorted(leaders)}, the elections took {seconds:.1f} s"
    report_verdict(seconds > MAX_ELECTION_SECONDS, summary)

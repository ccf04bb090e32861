"""With five replicas and one follower down, queries at another follower wait while the leader is paused.

--control keeps all followers running."""
# Needs idle cores.

import signal
import statistics
import sys
import threading
import time

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream, list_ids
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import IS_CONTROL, report_verdict

NODE_COUNT, TRIAL_COUNT, PAUSE_SECONDS, QUERY_DELAY_SECONDS, MAX_QUERY_MS = 5, 11, 0.3, 0.05, 100


def measure_query_ms(cluster: Cluster, query_index: int) -> float:
    """Sends a query during a pause of the leader that is too short for an election."""
    leader = cluster.processes[int(cluster.get_status(query_index)["shards"][0]["leader"][1:])]
    leader.send_signal(signal.SIGSTOP)
    threading.Timer(PAUSE_SECONDS, leader.send_signal, [signal.SIGCONT]).start()
    time.sleep(QUERY_DELAY_SECONDS)
    start_time = time.monotonic()
    status, body = cluster.send_request("POST", "/v1/query", {"consistency": "strong"}, query_index)
    assert status == 200, body
    return 1000 * (time.monotonic() - start_time)


if __name__ == "__main__":
    flags = ["--shards", "1", "--replicas", "5"]
    cluster = Cluster(sys.argv[1], BASE_PORT, NODE_COUNT, init_flags=flags, peer_offset=PROXY_OFFSET)
    for index in range(NODE_COUNT):
        PeerProxy(cluster, index).delay_seconds = 0.01  # Each pause then begins with writes in flight.
    with cluster:
        time.sleep(5)  # The leadership moves to its preferred node.
        if not IS_CONTROL:
            cluster.stop_node((int(cluster.get_status()["shards"][0]["leader"][1:]) + 1) % NODE_COUNT, 9)
        sender = LoadSender(cluster, list(cluster.processes))
        writes = sender.start_streams([Stream("put", 200, list_ids(1000))], 2 * TRIAL_COUNT + 2)
        durations = []
        for _ in range(TRIAL_COUNT):
            time.sleep(1.5)
            leader_name = cluster.get_status(min(cluster.processes))["shards"][0]["leader"]
            durations.append(measure_query_ms(cluster, next(i for i in cluster.processes if f"n{i}" != leader_name)))
        print("writes:", writes.result()[0])
    median_ms = statistics.median(durations)
    report_verdict(median_ms > MAX_QUERY_MS, f"the median query took {median_ms:.0f} ms while the leader was paused")

"""A leader that stalls for 20 ms of every 27 keeps its leadership for seconds, and delays every write meanwhile.

--control stalls it for 300 ms of every 400."""
# Needs idle cores.

import signal
import sys
import threading
import time

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict, wait_for_leader

STALL_SECONDS, HANDOVER_TIMEOUT = 0.3 if IS_CONTROL else 0.02, 4


def send_puts(cluster: Cluster, index: int, is_done: threading.Event) -> None:
    while not is_done.wait(0.02):
        cluster.send_request("PUT", "/v1/records/m1", {"fields": {"price": 1}}, index=index)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"]) as cluster:
        leader_index = wait_for_leader(cluster)
        follower_index, is_done = (leader_index + 1) % 3, threading.Event()
        writer = threading.Thread(target=send_puts, args=(cluster, follower_index, is_done))
        writer.start()
        time.sleep(3)
        process, deadline = cluster.processes[leader_index], time.time() + HANDOVER_TIMEOUT
        while time.time() < deadline:
            process.send_signal(signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            process.send_signal(signal.SIGCONT)
            time.sleep(STALL_SECONDS / 3)
        final_index = wait_for_leader(cluster)
        is_done.set()
        writer.join()
    report_verdict(final_index == leader_index, f"n{leader_index} led, and n{final_index} leads after the stalls")

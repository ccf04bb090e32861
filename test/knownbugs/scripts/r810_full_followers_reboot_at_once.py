"""Both followers reboot at once with less than half of their disk reserve, while a write is in progress. Their read
bounds include that write, which cannot commit, so no node answers a read of another record.

--control restarts the followers without a reboot."""
# Needs idle cores.
# The followers must return within the second for which their leader keeps its term.

import signal
import time

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from full_disk import FAULTS_BINARY, start_with_spent_reserve, wait_for_reserve
from support import IS_CONTROL, report_verdict, wait_until, write_all

READ_TIMEOUT, MAX_ATTEMPT_COUNT = 15, 3


def can_read_record(cluster: Cluster) -> bool:
    return any(cluster.send_request("GET", "/v1/records/kept", index=i, timeout=3)[0] == 200 for i in range(3))


def run_attempt() -> bool:
    with Cluster(FAULTS_BINARY, BASE_PORT, init_flags=["--shards", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "kept"}])
        for index in range(3):
            wait_for_reserve(cluster, index)
        time.sleep(2)  # The followers learn of the commit.
        leader = int(cluster.get_status()["shards"][0]["leader"][1:])
        followers = [index for index in range(3) if index != leader]
        for index in followers:
            cluster.processes[index].send_signal(signal.SIGSTOP)
        cluster.send_request("POST", "/v1/write", {"operations": [{"op": "put", "id": "last"}]}, leader, timeout=0.05)
        for index in followers:
            cluster.stop_node(index, 9)
        for index in followers:
            if not IS_CONTROL:
                cluster.clear_run_directory(index)
            start_with_spent_reserve(cluster, index)
        assert wait_until(cluster.is_listening, SETUP_TIMEOUT), "a follower does not listen"
        time.sleep(5)  # At first, a key read passes the entries that do not name its key.
        return not wait_until(lambda: can_read_record(cluster), READ_TIMEOUT)


if __name__ == "__main__":
    has_bug = any(run_attempt() for _ in range(MAX_ATTEMPT_COUNT))
    report_verdict(has_bug, f"key reads failed for {READ_TIMEOUT} s" if has_bug else "key reads succeeded")

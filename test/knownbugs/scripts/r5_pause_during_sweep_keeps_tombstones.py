"""Pauses one of three nodes while it reclaims the tombstones of an 8% purge.

Usage: python3 r5_pause_during_sweep_keeps_tombstones.py LAGBOUND [--control]
--control pauses the node for the same time, but from before the purge.
PAUSE_SECONDS overrides the length of the pause.
"""

import glob
import os
import random
import signal
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

RECORD_COUNT = 150_000
PURGED_COUNT = RECORD_COUNT * 8 // 100
PAUSE_SECONDS = float(os.environ.get("PAUSE_SECONDS", 22))
PROMISED_SECONDS = 30
ATTEMPT_COUNT = 3
PAUSED_INDEX = 2


def load_records(cluster: Cluster) -> None:
    for start in range(0, RECORD_COUNT, 1000):
        operations = [
            {
                "op": "put",
                "id": f"m{i}",
                "fields": {"expires_at": i + 1},
                "embedding": [byte - 127.5 for byte in random.randbytes(64)],
            }
            for i in range(start, start + 1000)
        ]
        assert not cluster.write_operations(operations), "the load failed"


def get_tombstone_count(cluster: Cluster) -> int | None:
    """Returns the paused node's tombstone_count, or None if it is unknown."""
    for node in cluster.get_status(PAUSED_INDEX).get("nodes", []):
        if node["name"] == f"n{PAUSED_INDEX}" and node["state"] == "live":
            return int(node["tombstone_count"])
    return None


def run_purge(cluster: Cluster, last_expiry: int) -> None:
    status, body = cluster.send_request("POST", "/v1/purges", {"filter": {"expires_at": {"lte": last_expiry}}})
    assert status == 200, body
    deadline = time.monotonic() + 20
    while cluster.send_request("GET", f"/v1/purges/{body['purge_id']}")[1].get("state") != "done":
        assert time.monotonic() < deadline, "the purge is not done after 20 s"
        time.sleep(0.05)


def is_thread_running(stat_path: str) -> bool:
    with open(stat_path) as stat:
        return stat.read().rpartition(") ")[2][0] == "R"


def wait_until_busy(process_id: int, timeout: float) -> bool:
    """Waits until one thread has run for 3 ms. On an otherwise idle node, that is the sweep."""
    deadline, running_since = time.monotonic() + timeout, dict[str, tuple[float, int]]()
    stat_paths = glob.glob(f"/proc/{process_id}/task/*/stat")
    while (now := time.monotonic()) < deadline:
        running_since = {path: running_since.get(path, (now, 0)) for path in stat_paths if is_thread_running(path)}
        running_since = {path: (start, sample_count + 1) for path, (start, sample_count) in running_since.items()}
        if any(now - start > 0.003 and sample_count >= 5 for start, sample_count in running_since.values()):
            return True
    return False


def measure_reclaim_seconds(cluster: Cluster) -> float:
    start = time.monotonic()
    assert cluster.wait_until_ready(), "the cluster is not ready after the pause"
    time.sleep(1)
    while get_tombstone_count(cluster) != 0 and time.monotonic() - start < 2 * PAUSE_SECONDS + 30:
        time.sleep(0.2)
    return time.monotonic() - start


def main() -> int:
    is_control = "--control" in sys.argv
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512) as cluster:
        load_records(cluster)
        process = cluster.processes[PAUSED_INDEX]
        for attempt in range(1, 1 + (1 if is_control else ATTEMPT_COUNT)):
            time.sleep(3)
            if is_control:
                process.send_signal(signal.SIGSTOP)
                time.sleep(3)
            run_purge(cluster, attempt * PURGED_COUNT)
            if not is_control:
                if not wait_until_busy(process.pid, 15):
                    continue
                process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            process.send_signal(signal.SIGCONT)
            seconds = measure_reclaim_seconds(cluster)
            print(f"attempt {attempt}: tombstones remained for {seconds:.1f} s", flush=True)
            if seconds > PROMISED_SECONDS:
                break
    is_broken = seconds > PROMISED_SECONDS
    print(
        f"{'BUG' if is_broken else 'OK'}: after a pause of {PAUSE_SECONDS:.0f} s, a ready node without writes kept "
        f"tombstones "
        f"for {seconds:.1f} s, expected at most {PROMISED_SECONDS} s"
    )
    return int(is_broken)


if __name__ == "__main__":
    exit_with_verdict(main())

"""One flipped bit in the last synced Raft frame drops its writes, if a power loss has discarded the sync marker.

Of the other two replicas, one missed the writes and one is down. --control flips no bit."""

import glob
import os
import sys
import time
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
SYNC_MARKER_BYTES = 28
MARKER = b"ACKNOWLEDGED-PAYLOAD"


def find_marker_in_last_frame(node_directory: Any) -> Any:
    """Returns the path, and the offsets of MARKER and of the sync marker, if MARKER is in the last frame."""
    path = max(
        path for path in glob.glob(f"{node_directory}/current/raft/*") if open(path, "rb").read(12) == b"lagbound-wal"
    )
    content = open(path, "rb").read()
    salt = content[14:22]
    sync_marker_offset = content.rfind(bytes(byte ^ 0xFF for byte in salt))
    offset = content.find(MARKER, content.rfind(salt, 0, sync_marker_offset), sync_marker_offset)
    return (path, offset, sync_marker_offset) if min(offset, sync_marker_offset) >= 0 else None


def run_trial(node_count: int) -> int | None:
    """Returns the number of lost writes, or None if another frame was written before SIGKILL."""
    with Cluster(BINARY, BASE_PORT, node_count, init_flags=["--shards", "1", "--replicas", str(node_count)]) as cluster:
        write_all(cluster, [{"op": "put", "id": "first", "fields": {"price": 1}}])
        if node_count == 3:
            cluster.stop_node(2)
        time.sleep(2)
        write_all(cluster, [{"op": "put", "id": f"m{i}", "payload": MARKER.decode()} for i in range(50)])
        for process in cluster.processes.values():
            process.kill()
        for index in list(cluster.processes):
            cluster.stop_node(index, 9)
        damaged = node_count // 2
        if not (location := find_marker_in_last_frame(f"{cluster.directory}/n{damaged}")):
            return None
        if not IS_CONTROL:
            with open(location[0], "r+b") as file:
                file.seek(location[1])
                file.write(bytes([MARKER[0] ^ 1]))
                file.seek(location[2])
                file.write(bytes(SYNC_MARKER_BYTES))
        log_offset = os.path.getsize(f"{cluster.directory}/n{damaged}.log")
        for index in range(damaged, node_count):
            cluster.start_node(index)
        records = wait_until(
            lambda: cluster.send_request("POST", "/v1/read", {"ids": [f"m{i}" for i in range(50)]}, damaged, 5)[1].get(
                "records"
            ),
            30,
        )
        log = open(f"{cluster.directory}/n{damaged}.log").read()[log_offset:]
        print(
            f"replicas {node_count}: "
            f"{'reads are refused' if records is None else f'{records.count(None)} of 50 lost'}, {log.count('ERROR')} "
            f"ERROR lines"
        )
        return (records or []).count(None)


def run_scenario() -> tuple[bool, str]:
    lost_count = next((count for _ in range(8) if (count := run_trial(3)) is not None), 0)
    return lost_count > 0, f"{lost_count} of 50 acknowledged writes are absent"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

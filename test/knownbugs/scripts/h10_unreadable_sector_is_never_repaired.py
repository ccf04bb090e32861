"""One 4 KiB block of one node's data log fails with EIO, in a cluster of 3 replicas.

Expected: the node is repaired from its peers, as for a wrong checksum, and backups succeed.
With --control the same block reads as zeros instead. Needs root, /dev/fuse and mkfs.ext4.
"""
# Requires /dev/fuse.
# Requires /dev/loop-control.

import glob
import os
import random
import re
import subprocess
import sys
import time
from typing import Any

from cluster import BASE_PORT, JSON, Cluster
from faulty_disk import BLOCK_BYTES, FaultyDisk
from support import exit_with_verdict

BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv
RECORD_COUNT, BATCH_SIZE, BACKUP_COUNT, MAX_START_COUNT = 10000, 500, 2, 3


def create_operation(number: int) -> JSON:
    return {
        "op": "put",
        "id": f"listing-{number:06}",
        "fields": {"price": number},
        "embedding": [round(random.random(), 3) for _ in range(64)],
        "payload": f"marker-{number:06}",
    }


def damage_record_block(cluster: Cluster, disk: Any) -> str:
    """Returns the id of a record in the damaged block. Only a record, and not its change, holds the payload."""
    segment_path = max(glob.glob(f"{cluster.directory}/n0/current/store/log/*.segment"), key=os.path.getsize)
    with open(segment_path, "rb") as segment:
        content = segment.read()
    match = next(m for m in re.finditer(rb"marker-(\d{6})", content) if m.start() > len(content) // 2)
    disk.damage_block(segment_path, match.start() // BLOCK_BYTES * BLOCK_BYTES, is_unreadable=not IS_CONTROL)
    return f"listing-{match[1].decode()}"


def run_scenario(cluster: Cluster, disk: Any) -> int:
    for first in range(0, RECORD_COUNT, BATCH_SIZE):
        assert not cluster.write_operations([create_operation(number) for number in range(first, first + BATCH_SIZE)])
    cluster.stop_node(0)  # This syncs the data log.
    cluster.start_node(0)
    assert cluster.wait_until_ready()
    time.sleep(3)
    record_id = damage_record_block(cluster, disk)
    print("verify:", cluster.send_request("POST", "/v1/verify", {}, index=1))
    time.sleep(10)
    cluster.wait_until_ready()
    print("warnings after verify has read the block:", cluster.get_status(1)["warnings"])
    failed_backup_count = 0
    for i in range(BACKUP_COUNT):
        backup = subprocess.run(
            [BINARY, "backup", "--endpoints", cluster.get_address(0, 1), f"{cluster.directory}/backup{i}"],
            capture_output=True,
            text=True,
            timeout=120,
        )
        print(f"backup through n0: exit status {backup.returncode} {backup.stderr.strip()}")
        failed_backup_count += backup.returncode != 0
    assert not cluster.write_operations([{"op": "patch", "id": record_id, "fields": {"price": 1}}], index=1)
    time.sleep(5)
    exit_count = 0
    while cluster.processes[0].poll() is not None and exit_count < MAX_START_COUNT:
        exit_count += 1
        cluster.start_node(0)
        time.sleep(3)
    is_ready = cluster.wait_until_ready(20)
    is_consistent = cluster.send_request("POST", "/v1/verify", {}, index=1)[1].get("consistent", False)
    retired_count = len(glob.glob(f"{cluster.directory}/n0/retired-*"))
    with open(f"{cluster.directory}/n0.log") as log:
        print("last line of n0's log:", log.readlines()[-1].strip())
    has_bug = failed_backup_count > 0 or not is_ready
    print(
        f"{'BUG' if has_bug else 'OK'}: {failed_backup_count} of {BACKUP_COUNT} backups failed; after one patch n0 "
        f"exited {exit_count} times, "
        f"ready={is_ready}, consistent={is_consistent}, retired directories={retired_count}"
    )
    return int(has_bug)


def main() -> int:
    disks = []

    def prepare_directory(path: str) -> None:
        if path.endswith("n0"):
            disks.append(FaultyDisk(path, 2 << 30))

    cluster = Cluster(BINARY, BASE_PORT, memory_mib=256, prepare_directory=prepare_directory)
    with cluster:
        try:
            return run_scenario(cluster, disks[0])
        finally:
            for index in list(cluster.processes):
                cluster.stop_node(index, 9)
            disks[0].close()


if __name__ == "__main__":
    exit_with_verdict(main())

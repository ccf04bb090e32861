"""A steady write load runs on one node whose data directory is on XFS.

Expected: raft/ takes at most the documented 460 MiB. With --control the file system is ext4.
Needs root, a loop device and mkfs.xfs.
"""
# Requires /dev/loop-control.
# Requires /sys/fs/xfs.

import glob
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

BINARY, FILE_SYSTEM = sys.argv[1], "ext4" if "--control" in sys.argv else "xfs"
DISK_BYTES, BOUND_MIB, BATCH_COUNT, BATCH_SIZE, PAYLOAD_BYTES = 4 << 30, 460, 700, 50, 20000


def run_scenario(cluster: Cluster) -> int:
    for _ in range(BATCH_COUNT):
        assert not cluster.write_operations(
            [{"op": "put", "id": f"listing-{number}", "payload": "x" * PAYLOAD_BYTES} for number in range(BATCH_SIZE)]
        )
    time.sleep(int(os.environ.get("IDLE_SECONDS", 5)))
    files = [os.stat(path) for path in glob.glob(f"{cluster.directory}/n0/current/raft/*.wal")]
    allocated_mib, length_mib = (
        sum(file.st_blocks * 512 for file in files) >> 20,
        sum(file.st_size for file in files) >> 20,
    )
    print(
        f"{'BUG' if allocated_mib > BOUND_MIB else 'OK'}: on {FILE_SYSTEM}, {len(files)} Raft segments with a length "
        f"of {length_mib} MiB take {allocated_mib} MiB "
        f"(bound {BOUND_MIB}); status reports {cluster.get_status()['nodes'][0]['disk_bytes'] >> 20} MiB for the "
        f"whole node"
    )
    return int(allocated_mib > BOUND_MIB)


def main() -> int:
    def prepare_directory(path: str) -> None:
        with open(f"{path}.image", "wb") as image:
            image.truncate(DISK_BYTES)
        subprocess.run([f"mkfs.{FILE_SYSTEM}", "-q", f"{path}.image"], check=True)
        subprocess.run(["mount", "-o", "loop", f"{path}.image", path], check=True)

    with Cluster(
        BINARY,
        BASE_PORT,
        node_count=1,
        memory_mib=256,
        init_flags=["--replicas", "1"],
        prepare_directory=prepare_directory,
    ) as cluster:
        try:
            return run_scenario(cluster)
        finally:
            cluster.stop_node(0, 9)
            subprocess.run(["umount", f"{cluster.directory}/n0"])


if __name__ == "__main__":
    exit_with_verdict(main())

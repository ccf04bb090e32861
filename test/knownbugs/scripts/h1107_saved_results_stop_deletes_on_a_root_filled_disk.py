"""After root has filled the ext4 of a small node, a table of saved results exceeds a reserve file. Its write waits for
space, so deletes stop while most of the reserve is left.

--control restarts the node after the disk is full."""
# Deterministic.
# Needs idle cores.
# Requires /dev/loop-control.

import subprocess
import sys
import time

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from h1009_root_program_leaves_no_space_for_deletes import create_unprivileged_launcher, mount_ext4
from support import IS_CONTROL, report_verdict, write_all

RECORD_COUNT, DELETE_COUNT, BATCH_SIZE, RETRY_TIMEOUT = 40_000, 24_000, 200, 20
FILL_SCRIPT = 'cat /dev/zero > "$0/filler"; sync -f "$0"; cat /dev/zero >> "$0/filler"'


def delete_records(cluster: Cluster) -> tuple[bool, str]:
    for start in range(0, DELETE_COUNT, BATCH_SIZE):
        deletes: list[JSON] = [{"op": "delete", "id": f"r{i}"} for i in range(start, start + BATCH_SIZE)]
        if errors := cluster.write_operations(deletes, timeout=RETRY_TIMEOUT):
            return True, f"after {start} deletes, the next ones failed for {RETRY_TIMEOUT} s: {errors[0]}"
        time.sleep(0.1)  # The store flushes in the background.
    return False, f"all {DELETE_COUNT} deletes succeeded"


if __name__ == "__main__":
    launcher, flags = create_unprivileged_launcher(sys.argv[1]), ["--replicas", "1", "--shards", "12"]
    with Cluster(launcher, BASE_PORT, 1, 256, flags, prepare_directory=mount_ext4) as cluster:
        directory = f"{cluster.directory}/n0"
        try:
            write_all(cluster, [{"op": "put", "id": f"r{i}"} for i in range(RECORD_COUNT)])
            time.sleep(3)  # The reserve grows once per second.
            subprocess.run(["sh", "-c", FILL_SCRIPT, directory], stderr=subprocess.DEVNULL, check=False)
            time.sleep(3)  # The node detects that root has used its share.
            if IS_CONTROL:
                cluster.stop_node(0, 9)
                cluster.start_node(0)
                assert cluster.wait_until_ready(SETUP_TIMEOUT), "the restarted node is not ready"
            has_bug, summary = delete_records(cluster)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)
    report_verdict(has_bug, summary)

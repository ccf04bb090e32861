"""Root fills the disk of one of three nodes. It keeps leading, and refuses every batch above 224 KiB that has a delete.

--control omits the delete."""
# Needs idle cores.
# Requires /dev/loop-control.

import subprocess
import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from h1009_root_program_leaves_no_space_for_deletes import create_unprivileged_launcher, mount_ext4
from support import IS_CONTROL, report_verdict, write_all

RETRY_TIMEOUT = 40

if __name__ == "__main__":
    launcher = create_unprivileged_launcher(sys.argv[1])
    with Cluster(launcher, BASE_PORT, 3, 256, ["--shards", "1"], prepare_directory=mount_ext4) as cluster:
        try:
            write_all(cluster, [{"op": "put", "id": f"r{i}"} for i in range(1000)])
            time.sleep(3)  # The reserve grows once per second.
            leader = cluster.get_status()["shards"][0]["leader"]
            command = 'cat /dev/zero > "$0/filler"; sync -f "$0"; cat /dev/zero >> "$0/filler"'
            subprocess.run(
                ["sh", "-c", command, f"{cluster.directory}/{leader}"], stderr=subprocess.DEVNULL, check=False
            )
            time.sleep(4)
            operations: list[JSON] = [{"op": "put", "id": f"m{i}", "payload": "x" * 3000} for i in range(100)]
            if not IS_CONTROL:
                operations.append({"op": "delete", "id": "r0"})
            started_at = time.time()
            errors = cluster.write_operations(operations, timeout=RETRY_TIMEOUT)
            summary = (
                f"{len(errors)} of {len(operations)} operations failed after {time.time() - started_at:.1f} s: "
                f"{errors[:1]}; the leader was {leader}, and is {cluster.get_status()['shards'][0]['leader']}"
            )
        finally:
            for index in range(3):
                subprocess.run(["umount", "--lazy", f"{cluster.directory}/n{index}"], check=True)
    report_verdict(bool(errors), summary)

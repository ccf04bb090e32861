"""A program of root fills the ext4 of an unprivileged node, and stops. The node's deletes then free nothing, and fail.

--control fills the disk without privileges."""
# Needs idle cores.
# Requires /dev/loop-control.

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import BASE_PORT, JSON, Cluster
from support import IS_CONTROL, report_verdict, write_all

DISK_MIB, RECORD_COUNT, BATCH_SIZE, RETRY_TIMEOUT = 600, 100_000, 200, 20
NODE_USER_ID = 65532
UNPRIVILEGED_PREFIX = ["setpriv", f"--reuid={NODE_USER_ID}", f"--regid={NODE_USER_ID}", "--clear-groups"]


def create_unprivileged_launcher(binary: str) -> str:
    """Returns a program that runs binary as NODE_USER_ID. That user may lack access to binary and to TMPDIR,
    so both move to a tmpfs in the script's mount namespace."""
    directory = tempfile.tempdir = tempfile.mkdtemp(prefix="lagbound-h1009-", dir="/tmp")
    atexit.register(os.rmdir, directory)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", directory], check=True)
    binary_copy, launcher = f"{directory}/lagbound", f"{directory}/launcher"
    shutil.copyfile(binary, binary_copy)
    Path(launcher).write_text(f'#!/bin/sh\nexec {" ".join(UNPRIVILEGED_PREFIX)} {binary_copy} "$@"\n')
    for path in (binary_copy, launcher):
        os.chmod(path, 0o755)
    return launcher


def mount_ext4(directory: str) -> None:
    with open(f"{directory}.img", "wb") as image:
        image.truncate(DISK_MIB << 20)
    # Root gets 180 MiB, as it does by default on a disk of 3.6 GiB.
    subprocess.run(["mkfs.ext4", "-q", "-m", "30", f"{directory}.img"], check=True)
    subprocess.run(["mount", "-o", "loop", f"{directory}.img", directory], check=True)
    for path in (directory, os.path.dirname(directory)):
        os.chown(path, NODE_USER_ID, NODE_USER_ID)


def fill_disk(directory: str) -> None:
    """The second write takes the blocks that delayed allocation returns at the sync."""
    command = ["sh", "-c", 'cat /dev/zero > "$0/filler"; sync -f "$0"; cat /dev/zero >> "$0/filler"', directory]
    subprocess.run((UNPRIVILEGED_PREFIX if IS_CONTROL else []) + command, stderr=subprocess.DEVNULL, check=False)


def delete_records(cluster: Cluster) -> tuple[bool, str]:
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        deletes: list[JSON] = [{"op": "delete", "id": f"{i:0256}"} for i in range(start, start + BATCH_SIZE)]
        if errors := cluster.write_operations(deletes, timeout=RETRY_TIMEOUT):
            return True, f"after {start} deletes, the next ones failed for {RETRY_TIMEOUT} s: {errors[0]}"
    return False, f"all {RECORD_COUNT} deletes succeeded"


if __name__ == "__main__":
    launcher = create_unprivileged_launcher(sys.argv[1])
    with Cluster(launcher, BASE_PORT, 1, 512, ["--replicas", "1"], prepare_directory=mount_ext4) as cluster:
        try:
            write_all(cluster, [{"op": "put", "id": f"{i:0256}"} for i in range(RECORD_COUNT)])
            time.sleep(3)  # The reserve grows once per second.
            fill_disk(f"{cluster.directory}/n0")
            time.sleep(3)  # The node detects that root has used its share.
            has_bug, summary = delete_records(cluster)
        finally:
            subprocess.run(["umount", "--lazy", f"{cluster.directory}/n0"], check=True)
    report_verdict(has_bug, summary)

"""An unprivileged node is killed after large batches, and a program of root fills its ext4. The restarted node does
not become ready, because the frames that it must write again exceed a reserve file.

--control fills the disk without privileges."""
# Needs idle cores.
# Requires /dev/loop-control.
# The store's next flush races with the kill.

import atexit
import os
import shutil
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all

DISK_MIB, RECORD_COUNT, BATCH_SIZE = 600, 6000, 200
NODE_USER_ID = 65532
READY_TIMEOUT = 30
UNPRIVILEGED_PREFIX = ["setpriv", f"--reuid={NODE_USER_ID}", f"--regid={NODE_USER_ID}", "--clear-groups"]


def create_unprivileged_launcher(binary: str) -> str:
    """Returns a program that runs binary as NODE_USER_ID. That user may lack access to binary and to TMPDIR,
    so both move to a tmpfs in the script's mount namespace."""
    directory = tempfile.tempdir = tempfile.mkdtemp(prefix="lagbound-h701-", dir="/tmp")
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
    subprocess.run(["mkfs.ext4", "-q", f"{directory}.img"], check=True)
    subprocess.run(["mount", "-o", "loop", f"{directory}.img", directory], check=True)
    for path in (directory, os.path.dirname(directory)):
        os.chown(path, NODE_USER_ID, NODE_USER_ID)


def fill_disk(directory: str) -> None:
    """The second write takes the blocks that delayed allocation returns at the sync."""
    command = ["sh", "-c", 'cat /dev/zero > "$0/filler"; sync -f "$0"; cat /dev/zero >> "$0/filler"', directory]
    subprocess.run((UNPRIVILEGED_PREFIX if IS_CONTROL else []) + command, stderr=subprocess.DEVNULL, check=False)
    free_bytes = shutil.disk_usage(directory).free
    assert free_bytes < 1 << 20, f"{directory} still has {free_bytes} free bytes"


def run_scenario(cluster: Cluster) -> tuple[bool, str]:
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        operations: list[JSON] = [
            {"op": "put", "id": f"m{i}", "payload": uuid.uuid4().hex * 500} for i in range(start, start + BATCH_SIZE)
        ]
        write_all(cluster, operations)
        time.sleep(0.2)  # The reserve grows once per second.
    cluster.stop_node(0, 9)
    fill_disk(f"{cluster.directory}/n0")
    cluster.start_node(0)
    assert wait_until(cluster.is_listening, SETUP_TIMEOUT), f"n0 does not listen after {SETUP_TIMEOUT} s"
    if cluster.wait_until_ready(READY_TIMEOUT):
        return False, "the restarted node is ready"
    status, _ = cluster.send_request("GET", "/v1/records/m0", timeout=15)
    os.remove(f"{cluster.directory}/n0/filler")
    assert cluster.wait_until_ready(SETUP_TIMEOUT), f"n0 is not ready {SETUP_TIMEOUT} s after the space was freed"
    return True, f"the restarted node was not ready for {READY_TIMEOUT} s, and a key read got status {status}"


if __name__ == "__main__":
    launcher = create_unprivileged_launcher(sys.argv[1])
    with Cluster(launcher, BASE_PORT, 1, 2048, ["--replicas", "1"], prepare_directory=mount_ext4) as cluster:
        try:
            has_bug, summary = run_scenario(cluster)
        finally:
            subprocess.run(["umount", "--lazy", f"{cluster.directory}/n0"], check=True)
    report_verdict(has_bug, summary)

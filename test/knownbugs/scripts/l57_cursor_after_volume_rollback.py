"""After the volumes of all nodes are rolled back in place, a later feed cursor is accepted and skips changes.

Needs root, for a loop device. --control mounts the volume again without the rollback."""

# Deterministic.
# Requires /dev/loop-control.
import os
import subprocess
import sys
import tempfile

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv


def run_tool(*arguments: str) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def put_records(cluster: Cluster, prefix: str, record_count: int) -> None:
    write_all(cluster, [{"op": "put", "id": f"{prefix}{i}"} for i in range(record_count)])


def restart_after_copy(cluster: Cluster, image: str, mount_point: str, source: str, target: str) -> None:
    """Copies source to target while the nodes are stopped, and image is not mounted."""
    for index in range(3):
        cluster.stop_node(index)
    run_tool("umount", mount_point)
    run_tool("cp", "--sparse=always", source, target)
    run_tool("mount", "-o", "loop,noinit_itable", image, mount_point)
    for index in range(3):
        cluster.start_node(index)
    assert cluster.wait_until_ready(), "the nodes are not ready"


def run_scenario(image: str, mount_point: str) -> tuple[bool, str]:
    tempfile.tempdir, snapshot = mount_point, f"{image}.snapshot"
    with Cluster(BINARY, BASE_PORT) as cluster:
        put_records(cluster, "old", 100)
        restart_after_copy(cluster, image, mount_point, image, snapshot)
        put_records(cluster, "undone", 300)
        cursor = cluster.send_request("POST", "/v1/changes", {})[1]["cursor"]
        restart_after_copy(cluster, image, mount_point, snapshot, f"{image}.unused" if IS_CONTROL else image)
        put_records(cluster, "new", 600)
        change_count = 0
        while True:
            status, page = cluster.send_request("POST", "/v1/changes", {"cursor": cursor})
            if status == 410:
                return False, "the cursor has expired"
            assert status == 200, page
            if not page["changes"]:
                return change_count != 600, f"the feed returned {change_count} of the 600 puts after the restart"
            change_count, cursor = change_count + len(page["changes"]), page["cursor"]


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        image_path, volume_path = f"{directory}/volume.img", f"{directory}/volume"
        os.mkdir(volume_path)
        run_tool("truncate", "-s", "8G", image_path)
        run_tool("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", image_path)
        run_tool("mount", "-o", "loop,noinit_itable", image_path, volume_path)
        try:
            has_bug, summary = run_scenario(image_path, volume_path)
        finally:
            if os.path.ismount(volume_path):
                run_tool("umount", volume_path)
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""A node whose volume is rolled back in place votes while its only witness is down, so acknowledged writes are lost.

Needs root, for a loop device. --control mounts the volume again without the rollback."""

# Requires /dev/loop-control.
import os
import subprocess
import sys
import time
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv


def run_tool(*arguments: str) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def read_records(cluster: Cluster, prefix: Any, index: int) -> Any:
    """Returns the 200 records with prefix, or None if the read fails."""
    return cluster.send_request("POST", "/v1/read", {"ids": [f"{prefix}{i}" for i in range(200)]}, index, timeout=5)[
        1
    ].get("records")


class VolumeCluster(Cluster):
    """A cluster whose node n1 has its data directory on an ext4 loop device."""

    def __init__(self, **options: Any) -> None:
        super().__init__(BINARY, BASE_PORT, memory_mib=256, prepare_directory=self.create_volume, **options)
        self.image, self.snapshot, self.mount_point = (
            f"{self.directory}/{name}" for name in ("volume.img", "snapshot.img", "n1")
        )

    def create_volume(self, path: str) -> None:
        if path == self.mount_point:
            run_tool("truncate", "-s", "4G", self.image)
            run_tool("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", self.image)
            run_tool("mount", "-o", "loop,noinit_itable", self.image, path)

    def take_snapshot(self) -> None:
        run_tool("fsfreeze", "--freeze", self.mount_point)
        try:
            run_tool("cp", "--sparse=always", self.image, self.snapshot)
        finally:
            run_tool("fsfreeze", "--unfreeze", self.mount_point)

    def remount_volume(self, restores_snapshot: bool) -> None:
        run_tool("umount", self.mount_point)
        if restores_snapshot:
            run_tool("cp", "--sparse=always", self.snapshot, self.image)
        run_tool("mount", "-o", "loop,noinit_itable", self.image, self.mount_point)

    def write_and_fail(self, restores_snapshot: bool) -> None:
        """Commits 200 creates and 200 deletes on n0 and n1 only, kills both, and starts n1 and n2."""
        write_all(self, [{"op": "put", "id": f"deleted{i}", "fields": {"price": i}} for i in range(200)])
        time.sleep(2)
        assert os.path.ismount(self.mount_point), "the volume is not mounted"
        self.stop_node(2, 9)
        self.take_snapshot()
        write_all(self, [{"op": "put", "id": f"created{i}", "payload": "ACKNOWLEDGED-PAYLOAD"} for i in range(200)])
        write_all(self, [{"op": "delete", "id": f"deleted{i}"} for i in range(200)])
        time.sleep(3)
        self.stop_node(0, 9)
        self.stop_node(1, 9)
        self.remount_volume(restores_snapshot)
        self.start_node(1)
        self.start_node(2)

    def __exit__(self, *_: object) -> None:
        for index in list(self.processes):
            self.stop_node(index, 9)
        if os.path.ismount(self.mount_point):
            run_tool("umount", self.mount_point)
        super().__exit__()


def run_scenario() -> tuple[bool, str]:
    with VolumeCluster() as cluster:
        cluster.write_and_fail(restores_snapshot=not IS_CONTROL)
        created = wait_until(lambda: read_records(cluster, "created", 2), 45)
        if created is None:
            print("n1 and n2 refused reads for 45 s; starting n0")
            cluster.start_node(0)
            created = wait_until(lambda: read_records(cluster, "created", 2), 60)
        deleted = wait_until(lambda: read_records(cluster, "deleted", 2), 30)
        assert created and deleted, "the records are unreadable"
        lost_count, resurrected_count = created.count(None), 200 - deleted.count(None)
        print("ready:", cluster.wait_until_ready(20), "warnings:", cluster.get_status(2).get("warnings"))
        return (
            lost_count + resurrected_count > 0,
            f"{lost_count} of 200 acknowledged creates are absent, and {resurrected_count} of 200 deleted records are "
            f"back",
        )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

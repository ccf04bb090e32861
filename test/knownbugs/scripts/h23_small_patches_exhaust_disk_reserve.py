"""Disk admission counts only a patch's own bytes, so patches of large records use up the reserve.

Needs root, for three ext4 loop devices. --control sends the same edits as puts, whose bytes admission counts."""
# Requires /dev/loop-control.

import collections
import concurrent.futures
import glob
import os
import random
import shutil
import subprocess
import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, write_all, write_schema

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
RECORD_COUNT = 1500
CLIENT_COUNT = 128
DISK_MIB = int(os.environ.get("DISK_MIB", 750))
LARGE_FIELDS = {name: [f"{name}{i}".ljust(230, "x") for i in range(60)] for name in ("tags", "labels")}


def mount_volume(path: str) -> None:
    for command in (
        ["truncate", "-s", f"{DISK_MIB}M", path + ".img"],
        ["mkfs.ext4", "-q", "-m", "0", path + ".img"],
        ["mount", "-o", "loop", path + ".img", path],
    ):
        subprocess.run(command, check=True)


class VolumeCluster(Cluster):
    def __exit__(self, *_: object) -> None:
        for index in list(self.processes):
            self.stop_node(index, 9)
        for path in filter(os.path.ismount, glob.glob(f"{self.directory}/n?")):
            subprocess.run(["umount", path], check=True)
        super().__exit__()


def run_scenario() -> tuple[bool, str]:
    schema = write_schema({"tags": "keyword_list", "labels": "keyword_list", "price": "int64"})
    with VolumeCluster(
        BINARY, BASE_PORT, memory_mib=512, prepare_directory=mount_volume, init_flags=["--schema", schema]
    ) as cluster:

        def new_put(i: int, price: int) -> JSON:
            return {"op": "put", "id": f"m{i}", "fields": {**LARGE_FIELDS, "price": price}}

        write_all(cluster, [new_put(i, 1) for i in range(RECORD_COUNT)], batch_size=50)
        write_all(cluster, [{"op": "put", "id": f"small{i}", "fields": {"price": i}} for i in range(500)])
        time.sleep(8)
        paths = [f"{cluster.directory}/n{index}" for index in range(3)]

        def measure_reserve(path: str) -> int:
            return sum(os.stat(name).st_blocks * 512 for name in glob.glob(path + "/reserve/*"))

        def describe_disks() -> str:
            return (
                f"free MiB {[shutil.disk_usage(path).free >> 20 for path in paths]}, reserve MiB "
                f"{[measure_reserve(path) >> 20 for path in paths]}"
            )

        for path in paths:
            # Other data leaves 20 MiB more than the headroom, which is a tenth of the disk.
            usage = shutil.disk_usage(path)
            subprocess.run(
                [
                    "fallocate",
                    "-l",
                    str(usage.free + measure_reserve(path) - usage.total // 10 - (20 << 20)),
                    path + "/other-data",
                ],
                check=True,
            )
        time.sleep(5)
        print("before the edits:", describe_disks())

        deadline, edit_errors, delete_statuses = (
            time.time() + 45,
            collections.Counter[str](),
            collections.Counter[int](),
        )

        def edit_records(price: int) -> None:
            while time.time() < deadline:
                numbers = random.sample(range(RECORD_COUNT), 10 if IS_CONTROL else 24)
                batch = [
                    new_put(i, price) if IS_CONTROL else {"op": "patch", "id": f"m{i}", "fields": {"price": price}}
                    for i in numbers
                ]
                if errors := cluster.write_operations(batch, price % 3, timeout=0):
                    edit_errors.update(error["code"] for error in errors)
                    time.sleep(0.2)

        max_latency = 0.0
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            pool.map(edit_records, range(CLIENT_COUNT))
            while time.time() < deadline:
                sent_at = time.time()
                status, body = cluster.send_request("DELETE", f"/v1/records/small{delete_statuses.total()}")
                if status != 200 and not delete_statuses[status]:
                    print("delete:", body)
                delete_statuses[status] += 1
                max_latency = max(max_latency, time.time() - sent_at)
                time.sleep(0.1)
        late_errors = cluster.write_operations([{"op": "delete", "id": f"m{i}"} for i in range(30)], timeout=60)
        print("first error of the deletes after the load:", late_errors[:1])
        exhausted_count = sum("no space for Raft entries" in open(path + ".log").read() for path in paths)
        print("edit errors:", dict(edit_errors), "warnings:", cluster.get_status().get("warnings"))
        return exhausted_count >= 2, (
            f"{exhausted_count} of 3 nodes used up their reserve and refused Raft entries; statuses of deletes "
            f"{dict(delete_statuses)}, the slowest took {max_latency:.1f} s; "
            f"{len(late_errors)} of 30 deletes still failed 60 s after the load; {describe_disks()}"
        )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

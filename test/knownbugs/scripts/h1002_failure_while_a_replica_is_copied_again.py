"""A node with a full disk gives up its replica, whose shard then has two voters. If another node fails before the
replica is copied again, the shard stops, although two of the three nodes run and have space.

--control waits for the third voter before the failure."""
# Needs idle cores.

import contextlib
import os
import random
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all

FULL_INDEX, FAILED_INDEX, SURVIVOR_INDEX, OUTAGE_SECONDS = 0, 1, 2, 20


def mount_disk(directory: str) -> None:
    if directory.endswith(f"n{FULL_INDEX}"):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory], check=True)


def keep_disk_full(directory: str, is_stopped: threading.Event) -> None:
    while not is_stopped.wait(0.001):
        with contextlib.suppress(OSError), open(f"{directory}/filler", "ab") as file:
            os.posix_fallocate(file.fileno(), file.tell(), shutil.disk_usage(directory).free)
    os.remove(f"{directory}/filler")


def count_voters(cluster: Cluster) -> int:
    return int(min(cluster.list_metric_values("lagbound_replica_voters", SURVIVOR_INDEX)))


def write_and_count_voters(cluster: Cluster) -> int:
    write_all(cluster, [{"op": "put", "id": f"m{i}", "payload": random.randbytes(5000).hex()} for i in range(20)], 2)
    return count_voters(cluster)


def run_scenario(cluster: Cluster) -> bool:
    """Reports whether a write fails after the failure of a node."""
    is_stopped = threading.Event()
    with ThreadPoolExecutor() as executor:
        executor.submit(keep_disk_full, f"{cluster.directory}/n{FULL_INDEX}", is_stopped)
        try:
            assert wait_until(lambda: write_and_count_voters(cluster) == 2, 90), "the full node keeps its replica"
            if not IS_CONTROL:
                cluster.stop_node(FAILED_INDEX, 9)
        finally:
            is_stopped.set()
    if IS_CONTROL:
        assert wait_until(lambda: count_voters(cluster) == 3, SETUP_TIMEOUT), "the replica is not copied again"
        cluster.stop_node(FAILED_INDEX, 9)
    return bool(cluster.write_operations([{"op": "put", "id": "last"}], SURVIVOR_INDEX, OUTAGE_SECONDS))


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], prepare_directory=mount_disk) as cluster:
        try:
            has_bug = run_scenario(cluster)
        finally:
            subprocess.run(["umount", "--lazy", f"{cluster.directory}/n{FULL_INDEX}"], check=True)
    report_verdict(has_bug, f"writes failed for {OUTAGE_SECONDS} s" if has_bug else "a write succeeded")

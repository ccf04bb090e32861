"""Another program fills the disks of all three nodes while a client deletes records.

Expected: deletes are UNAVAILABLE once the reserve is half used, and key reads and queries still succeed.
With --control only one disk fills. Needs root, for tmpfs mounts.
"""

import collections
import concurrent.futures
import os
import subprocess
import sys
import time
import uuid

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv
DISK_MIB, RECORD_COUNT, SETTLE_SECONDS = 400, 60, 20


def fill_disk(cluster: Cluster, index: int) -> None:
    usage = os.statvfs(f"{cluster.directory}/n{index}")
    if usage.f_bavail:
        with open(f"{cluster.directory}/n{index}/filler-{uuid.uuid4()}", "wb") as filler:
            try:
                os.posix_fallocate(filler.fileno(), 0, usage.f_bavail * usage.f_bsize)
            except OSError:
                pass  # The node has taken some of the space. The next call takes the rest.


def is_exhausted(cluster: Cluster, index: int) -> bool:
    with open(f"{cluster.directory}/n{index}.log") as log:
        return "no space for Raft entries" in log.read()


def list_leaders(cluster: Cluster) -> list[str]:
    return [shard["leader"] for shard in cluster.get_status(2)["shards"]]


def run_scenario(cluster: Cluster) -> int:
    ids = [f"listing-{number}" for number in range(RECORD_COUNT)]
    assert not cluster.write_operations([{"op": "put", "id": id, "fields": {"price": 1}} for id in ids])
    print("leaders before:", list_leaders(cluster))
    indexes, deadline = [0] if IS_CONTROL else [0, 1, 2], time.time() + 60
    while sum(is_exhausted(cluster, index) for index in indexes) < min(2, len(indexes)):
        assert time.time() < deadline, "the reserve was not used up"
        for index in indexes:
            fill_disk(cluster, index)
        cluster.send_request(
            "POST",
            "/v1/write",
            {"operations": [{"op": "delete", "id": uuid.uuid4().hex * 6} for _ in range(300)]},
            2,
            timeout=1,
        )
        time.sleep(0.03)
    time.sleep(SETTLE_SECONDS)
    print(
        "leaders after:",
        list_leaders(cluster),
        "reserve files:",
        [len(os.listdir(f"{cluster.directory}/n{index}/reserve")) for index in range(3)],
    )
    with concurrent.futures.ThreadPoolExecutor(RECORD_COUNT) as pool:
        reads = list(
            pool.map(
                lambda number: cluster.send_request("GET", f"/v1/records/{ids[number]}", index=number % 3),
                range(RECORD_COUNT),
            )
        )
        counts = list(pool.map(lambda index: cluster.send_request("POST", "/v1/count", {}, index), range(3)))
        deletes = list(
            pool.map(lambda number: cluster.send_request("DELETE", f"/v1/records/absent-{number}", index=2), range(9))
        )
    failed_reads = [body for status, body in reads if status != 200]
    failed_query_count = sum(status != 200 for status, _ in counts)
    print(
        "first failed read:",
        failed_reads[:1],
        "statuses of deletes:",
        dict(collections.Counter(status for status, _ in deletes)),
    )
    has_bug = bool(failed_reads or failed_query_count)
    print(
        f"{'BUG' if has_bug else 'OK'}: {SETTLE_SECONDS} s after {len(indexes)} disks filled, "
        f"{len(failed_reads)} of {RECORD_COUNT} key reads and {failed_query_count} of 3 counts failed"
    )
    return int(has_bug)


def main() -> int:
    mount_points = []

    def prepare_directory(path: str) -> None:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", path], check=True)
        mount_points.append(path)

    with Cluster(BINARY, BASE_PORT, memory_mib=256, prepare_directory=prepare_directory) as cluster:
        try:
            return run_scenario(cluster)
        finally:
            for index in list(cluster.processes):
                cluster.stop_node(index, 9)
            subprocess.run(["umount"] + mount_points)


if __name__ == "__main__":
    exit_with_verdict(main())

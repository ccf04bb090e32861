"""One byte is damaged on a node whose records take half of its disk, in a cluster of 3 nodes.

Expected: the node sets its data aside and copies its replicas again, without an operator.
With --control the disk has twice the size. Needs root, for a tmpfs mount.
"""

import base64
import glob
import os
import subprocess
import sys
import time
from typing import Any

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict

BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv
DISK_MIB = 800 if IS_CONTROL else 400
RECORD_COUNT, BATCH_SIZE, PAYLOAD_BYTES = 10500, 100, 20000
REPAIR_TIMEOUT = int(os.environ.get("REPAIR_TIMEOUT", 90))


def create_operation(number: int) -> JSON:
    return {
        "op": "put",
        "id": f"listing-{number}",
        "fields": {"price": number},
        "payload": base64.b64encode(os.urandom(PAYLOAD_BYTES * 3 // 4)).decode(),
    }


def measure_mib(pattern: str) -> int:
    paths = glob.glob(pattern)
    return (
        int(subprocess.run(["du", "-smc"] + paths, capture_output=True, text=True).stdout.split()[-2]) if paths else 0
    )


def count_serving_replicas(cluster: Cluster) -> Any:
    shards = cluster.get_status(1)["shards"]
    return sum(
        replica["node"] == "n0" and replica["state"] == "serving" for shard in shards for replica in shard["replicas"]
    ), len(shards)


def run_scenario(cluster: Cluster) -> int:
    for first in range(0, RECORD_COUNT, BATCH_SIZE):
        assert not cluster.write_operations([create_operation(number) for number in range(first, first + BATCH_SIZE)])
    time.sleep(3)
    status = cluster.get_status()
    node = next(node for node in status["nodes"] if node["name"] == "n0")
    print(
        f"before the damage: n0 uses {node['disk_bytes'] >> 20} MiB of a capacity of "
        f"{node['disk_capacity_bytes'] >> 20} MiB, warnings {status['warnings']}"
    )
    with open(
        max(glob.glob(f"{cluster.directory}/n0/current/store/log/*.segment"), key=os.path.getsize), "r+b"
    ) as segment:
        os.pwrite(segment.fileno(), b"\0", PAYLOAD_BYTES // 2)
    cluster.send_request("POST", "/v1/verify", {}, index=1)
    time.sleep(5)
    assert glob.glob(f"{cluster.directory}/n0/retired-*"), "n0 did not find the damage"
    start, is_repaired = time.time(), False
    while not is_repaired and time.time() - start < REPAIR_TIMEOUT:
        time.sleep(1)
        serving_count, shard_count = count_serving_replicas(cluster)
        is_repaired = serving_count == shard_count and cluster.send_request("GET", "/readyz")[0] == 200
    print("warnings:", cluster.get_status(1)["warnings"])
    print(
        f"{'OK' if is_repaired else 'BUG'}: after {time.time() - start:.0f} s n0 serves {serving_count} of "
        f"{shard_count} replicas; "
        f"retired-* holds {measure_mib(f'{cluster.directory}/n0/retired-*')} MiB of the {DISK_MIB} MiB disk"
    )
    return int(not is_repaired)


def main() -> int:
    def prepare_directory(path: str) -> None:
        if path.endswith("n0"):
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", path], check=True)

    with Cluster(BINARY, BASE_PORT, memory_mib=256, prepare_directory=prepare_directory) as cluster:
        try:
            return run_scenario(cluster)
        finally:
            for index in list(cluster.processes):
                cluster.stop_node(index, 9)
            subprocess.run(["umount", f"{cluster.directory}/n0"])


if __name__ == "__main__":
    exit_with_verdict(main())

"""Batches of puts fill a node's disk until CAPACITY_EXCEEDED, and a purge then deletes 30% of the records.

Expected: the cleaner lowers garbage to 10%, so at least a third as many new records fit.
With --control the new records are sent one at a time whenever a batch is refused, which takes the
last bytes above the headroom. Needs root, for a tmpfs mount.
"""

import base64
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv
DISK_MIB, BATCH_SIZE, PAYLOAD_BYTES, PURGE_PERCENT = 300, 1000, 500, 30
RECOVERY_TIMEOUT = 100  # This exceeds the interval of an idle index checkpoint, which releases retained changes.


def write_records(cluster: Cluster, first: int, count: int) -> bool:
    operations = [
        {
            "op": "put",
            "id": f"listing-{number}",
            "fields": {"price": number % 100},
            "payload": base64.b64encode(os.urandom(PAYLOAD_BYTES * 3 // 4)).decode(),
        }
        for number in range(first, first + count)
    ]
    errors = cluster.write_operations(operations)
    assert all(error["code"] == "CAPACITY_EXCEEDED" and "disks" in error["message"] for error in errors), errors[0]
    return not errors


def run_scenario(cluster: Cluster) -> int:
    record_count, last_success = 0, time.time()
    while time.time() - last_success < 4:
        if write_records(cluster, record_count, BATCH_SIZE):
            record_count, last_success = record_count + BATCH_SIZE, time.time()
        else:
            time.sleep(0.3)
    used_mib = cluster.get_status()["nodes"][0]["disk_bytes"] >> 20
    purge_id = cluster.send_request("POST", "/v1/purges", {"filter": {"price": {"gte": 0, "lt": PURGE_PERCENT}}})[1][
        "purge_id"
    ]
    start, added_count = time.time(), 0
    while (purge := cluster.send_request("GET", f"/v1/purges/{purge_id}")[1])["state"] != "done":
        assert time.time() - start < 30, "the purge did not finish"
        time.sleep(0.2)
    expected_count = purge["deleted_count"] // 3
    while added_count < expected_count and time.time() - start < RECOVERY_TIMEOUT:
        if write_records(cluster, record_count + added_count, BATCH_SIZE):
            added_count, last_success = added_count + BATCH_SIZE, time.time()
            continue
        while IS_CONTROL and added_count < expected_count and write_records(cluster, record_count + added_count, 1):
            added_count, last_success = added_count + 1, time.time()
        time.sleep(0.2)
    has_bug, status = added_count < expected_count, cluster.get_status()
    print("warnings:", status["warnings"])
    print(
        f"{'BUG' if has_bug else 'OK'}: {time.time() - start:.0f} s after a purge of {purge['deleted_count']} of "
        f"{record_count} records, {added_count} new ones fit, "
        f"the last {time.time() - last_success:.0f} s ago; disk use went from {used_mib} to "
        f"{status['nodes'][0]['disk_bytes'] >> 20} MiB"
    )
    return int(has_bug)


def main() -> int:
    def prepare_directory(path: str) -> None:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", path], check=True)

    with Cluster(
        BINARY,
        BASE_PORT,
        node_count=1,
        memory_mib=512,
        init_flags=["--replicas", "1"],
        prepare_directory=prepare_directory,
    ) as cluster:
        try:
            return run_scenario(cluster)
        finally:
            cluster.stop_node(0, 9)
            subprocess.run(["umount", f"{cluster.directory}/n0"])


if __name__ == "__main__":
    exit_with_verdict(main())

"""A program that retries its writes to a full disk without a pause takes the reserve files that a node releases,
until deletes get UNAVAILABLE.

--control fills the disk once."""
# Needs idle cores.

import subprocess
import sys

from cluster import BASE_PORT, JSON, Cluster
from support import IS_CONTROL, report_verdict, write_all

RECORD_COUNT, BATCH_SIZE, RETRY_TIMEOUT = 100_000, 500, 20
FILLER_SOURCE = """
import sys
with open(sys.argv[1], "wb", buffering=0) as file:
    block, is_repeating = bytes(1 << 20), sys.argv[2] == "True"
    while True:
        try:
            file.write(block)
        except OSError:
            if not is_repeating:
                break
"""


def mount_disk(directory: str) -> None:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400M", "tmpfs", directory], check=True)


def delete_records(cluster: Cluster) -> tuple[bool, str]:
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        deletes: list[JSON] = [{"op": "delete", "id": f"{i:0256}"} for i in range(start, start + BATCH_SIZE)]
        if errors := cluster.write_operations(deletes, timeout=RETRY_TIMEOUT):
            return True, f"after {start} deletes, the next ones failed for {RETRY_TIMEOUT} s: {errors[0]}"
    return False, f"all {RECORD_COUNT} deletes succeeded"


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, 1, 256, ["--replicas", "1"], prepare_directory=mount_disk) as cluster:
        write_all(cluster, [{"op": "put", "id": f"{i:0256}"} for i in range(RECORD_COUNT)])
        command = [sys.executable, "-c", FILLER_SOURCE, f"{cluster.directory}/n0/filler", str(not IS_CONTROL)]
        with subprocess.Popen(command) as filler:
            try:
                has_bug, summary = delete_records(cluster)
            finally:
                filler.kill()
                subprocess.run(["umount", "--lazy", f"{cluster.directory}/n0"], check=True)
    report_verdict(has_bug, summary)

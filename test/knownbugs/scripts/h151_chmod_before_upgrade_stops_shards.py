"""After `chmod -R` on ext4, a node takes a directory that 0.3.0 closed cleanly for a copy. With another node down,
all shards stop.

Needs 0.3.0 in LAGBOUND_PREVIOUS_BINARY. --control omits the chmod."""

# Deterministic.

import os
import subprocess
import sys
import tempfile
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

BINARY = os.path.abspath(sys.argv[1])
WRITE_TIMEOUT = 20


def run_scenario() -> bool:
    with Cluster(os.environ["LAGBOUND_PREVIOUS_BINARY"], BASE_PORT) as cluster:
        operations = [{"op": "put", "id": f"m{i}"} for i in range(30)]
        cluster.stop_node(2)
        write_all(cluster, operations)
        cluster.stop_node(0)
        cluster.stop_node(1)
        time.sleep(1)
        if "--control" not in sys.argv:
            subprocess.run(["chmod", "-R", "go-rwx", f"{cluster.directory}/n1"], check=True)
        cluster.binary = BINARY
        cluster.start_node(0)
        cluster.start_node(1)
        errors = cluster.write_operations(operations, timeout=WRITE_TIMEOUT)
        print("/readyz of n1:", cluster.send_request("GET", "/readyz", index=1))
        print(f"{'BUG' if errors else 'OK'}: {len(errors)} of 30 writes failed for {WRITE_TIMEOUT} s")
        return bool(errors)


if __name__ == "__main__":
    with tempfile.NamedTemporaryFile() as image, tempfile.TemporaryDirectory() as mount_point:
        image.truncate(1 << 30)
        subprocess.run(["mkfs.ext4", "-q", image.name], check=True)
        subprocess.run(["mount", "-o", "loop", image.name, mount_point], check=True)
        tempfile.tempdir = mount_point
        try:
            has_bug = run_scenario()
        finally:
            subprocess.run(["umount", mount_point], check=True)
    exit_with_verdict(has_bug)

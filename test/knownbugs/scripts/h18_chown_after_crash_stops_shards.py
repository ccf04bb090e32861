"""On a file system without FIEMAP, such as tmpfs, `chown -R` to the same owner after a crash makes a node take its
directory for a copy. With another node down, all shards stop.

--control omits the chown."""
# Deterministic.

import os
import subprocess
import sys
import tempfile

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv


def run_scenario() -> tuple[bool, str]:
    with Cluster(BINARY, BASE_PORT) as cluster:
        operations = [{"op": "put", "id": f"m{i}", "fields": {"price": i}} for i in range(60)]
        cluster.stop_node(2)
        write_all(cluster, operations)
        cluster.stop_node(1, 9)
        if not IS_CONTROL:
            subprocess.run(["chown", "-R", f"{os.getuid()}:{os.getgid()}", f"{cluster.directory}/n1"], check=True)
        cluster.start_node(1)
        errors = cluster.write_operations(operations, timeout=40)
        read_status = cluster.send_request("GET", "/v1/records/m1")[0]
        print("/readyz of n1:", cluster.send_request("GET", "/readyz", index=1))
        return (
            bool(errors),
            f"with 2 of 3 nodes on intact disks, {len(errors)} of 60 writes failed for 40 s, and a key read returned "
            f"{read_status}",
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as mount_point:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount_point], check=True)
        tempfile.tempdir = mount_point
        try:
            has_bug, summary = run_scenario()
        finally:
            subprocess.run(["umount", mount_point], check=True)
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

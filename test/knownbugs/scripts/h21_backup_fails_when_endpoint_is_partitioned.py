"""A running backup fails when one of its --endpoints is cut off from its peers, although every shard keeps a majority.

Usage: python3 h21_backup_fails_when_endpoint_is_partitioned.py LAGBOUND_BINARY [--control]

Once the backup has written a part, a firewall rejects n0's peer traffic, while clients still reach it. With --control,
n0 is killed instead. The script needs root, unshare, ip and nft, and runs in a network namespace of its own.
"""

import glob
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

RECORD_COUNT, ATTEMPT_COUNT = 6000, 2
BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv
FIRST_GROUP_ID = 61000


class PartitionableCluster(Cluster):
    def start_node(self, index: int) -> None:
        """The group ID identifies the node's sockets in firewall rules."""
        os.setegid(FIRST_GROUP_ID + index)
        try:
            super().start_node(index)
        finally:
            os.setegid(0)

    def isolate_first_node(self) -> None:
        rules = "".join(
            f"meta skgid {FIRST_GROUP_ID + source} tcp dport {BASE_PORT + 10 * destination + 2} reject with tcp reset\n"
            for source, destination in ((0, 1), (1, 0), (0, 2), (2, 0))
        )
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table inet partition {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n",
        )


def run_backup_with_fault() -> int:
    """Returns the exit status of the backup."""
    with PartitionableCluster(BINARY, BASE_PORT) as cluster:
        for first_number in range(0, RECORD_COUNT, 20):
            assert not cluster.write_operations(
                [{"op": "put", "id": f"m{i}", "payload": "x" * 30000} for i in range(first_number, first_number + 20)]
            )
        location, endpoints = (
            f"{cluster.directory}/backup",
            ",".join(cluster.get_address(index, 1) for index in range(3)),
        )
        backup = subprocess.Popen(
            [BINARY, "backup", location, "--endpoints", endpoints],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            while not glob.glob(f"{location}/*.part") and backup.poll() is None:
                time.sleep(0.005)
            assert backup.poll() is None, "the backup ended before the fault"
            if IS_CONTROL:
                cluster.processes[0].kill()
            else:
                cluster.isolate_first_node()
            start = time.time()
            output = backup.communicate(timeout=70)[0]
        finally:
            backup.kill()
        print(
            f"backup: exit {backup.returncode}, {time.time() - start:.1f} s after the fault: "
            f"{output.strip().splitlines()[-1]}"
        )
        assert not cluster.write_operations(
            [{"op": "patch", "id": f"m{i}", "fields": {"price": 1}} for i in range(100)], index=1
        )
    if not IS_CONTROL:
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
    return backup.returncode


def run_scenario() -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    failure_count = sum(run_backup_with_fault() != 0 for _ in range(ATTEMPT_COUNT))
    print(
        f"{'BUG' if failure_count else 'OK'}: {failure_count} of {ATTEMPT_COUNT} backups failed while 2 of 3 nodes "
        f"served"
    )
    return int(failure_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario())

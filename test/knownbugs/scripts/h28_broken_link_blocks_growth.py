"""With one broken link, two of three nodes stay not ready, no replica moves to new nodes, and `status` has no warning.

Usage: python3 h28_broken_link_blocks_growth.py LAGBOUND_BINARY [--control]. The control kills one end of the link
instead.
Needs root, unshare, ip and nft, and runs in a network namespace of its own.
"""

import os
import re
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

FIRST_GROUP_ID = 61000


class PartitionableCluster(Cluster):
    def start_node(self, index: int) -> None:
        """The group ID identifies the node's sockets in firewall rules."""
        os.setegid(FIRST_GROUP_ID + index)
        try:
            super().start_node(index)
        finally:
            os.setegid(0)

    def break_link(self, first: int, second: int) -> None:
        rules = "".join(
            f"meta skgid {FIRST_GROUP_ID + source} tcp dport {BASE_PORT + 10 * destination + 2} drop\n"
            for source, destination in ((first, second), (second, first))
        )
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"table inet partition {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n",
        )

    def read_log(self, index: int) -> str:
        with open(f"{self.directory}/n{index}.log") as file:
            return file.read()

    def find_metadata_leader(self) -> int:
        for index in self.processes:
            log = self.read_log(index)
            if re.findall(r"group=0 leader=(\w+)", log)[-1].lstrip("0") == re.findall(r"node_id=(\w+)", log)[0].lstrip(
                "0"
            ):
                return index
        raise RuntimeError("no log names its node as the metadata leader")


def wait_for_moves(cluster: PartitionableCluster, timeout: float) -> bool:
    start, has_moved, placement, status = time.time(), False, {}, {}
    while time.time() < start + timeout and not has_moved:
        time.sleep(1)
        status = cluster.get_status(3)
        placement = {
            shard["id"]: [replica["node"] for replica in shard["replicas"]] for shard in status.get("shards", [])
        }
        has_moved = any(name in ("n3", "n4", "n5") for names in placement.values() for name in names)
    print(f"after {time.time() - start:.0f} s: replicas by shard {placement}, warnings {status.get('warnings')}")
    return has_moved


def run_test(cluster: PartitionableCluster, is_control: bool, timeout: float) -> int:
    assert not cluster.write_operations([{"op": "put", "id": str(i), "fields": {"price": i}} for i in range(1000)])
    time.sleep(5)
    leader = cluster.find_metadata_leader()
    first, second = (index for index in range(3) if index != leader)
    if is_control:
        cluster.stop_node(first, 9)
    else:
        print(f"metadata leader n{leader}; breaking the link n{first}-n{second}")
        cluster.break_link(first, second)
    time.sleep(8)
    for index in range(3, 6):
        cluster.start_node(index)
    if wait_for_moves(cluster, timeout):
        return 0
    print(
        "/readyz:", {f"n{index}": cluster.send_request("GET", "/readyz", index=index)[0] for index in cluster.processes}
    )
    print("restoring the link")
    subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)
    assert wait_for_moves(cluster, timeout), "no replica moved after the link was restored"
    print(f"BUG: no replica moved to the new nodes for {timeout} s")
    return 1


if __name__ == "__main__":
    with PartitionableCluster(sys.argv[1], BASE_PORT, node_flags=["--replace-after", "10s"]) as started:
        exit_with_verdict(run_test(started, "--control" in sys.argv, 60))

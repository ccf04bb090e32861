"""The first voter of the first shard cannot reach the nodes that share no shard with it. Every replica reaches its
leader, but verify fails at a node that reaches all others.

--control breaks no link."""

# Deterministic.

import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

BINARY = os.path.abspath(sys.argv[1])
FIRST_GROUP_ID, NODE_COUNT = 5000, 6


class GroupCluster(Cluster):
    """Gives each node its own group ID, by which break_links selects its connections."""

    def start_node(self, index: int) -> None:
        wrapper = Path(self.directory, f"start_n{index}")
        wrapper.write_text(f'#!/bin/sh\nexec setpriv --regid {FIRST_GROUP_ID + index} --clear-groups "{BINARY}" "$@"\n')
        wrapper.chmod(0o755)
        self.binary = str(wrapper)
        super().start_node(index)


def break_links(index: int, peers: set[int]) -> None:
    rules = "".join(
        f"meta skgid {FIRST_GROUP_ID + source} tcp dport {BASE_PORT + 10 * destination + 2} drop\n"
        for peer in peers
        for source, destination in ((index, peer), (peer, index))
    )
    table = f"table ip link {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=f"table ip link\ndelete table ip link\n{table}", text=True, check=True)


if __name__ == "__main__":
    with GroupCluster(BINARY, BASE_PORT, node_count=NODE_COUNT) as cluster:
        write_all(cluster, [{"op": "put", "id": f"r{i}"} for i in range(200)])
        time.sleep(2)
        voters = [int(replica["node"][1:]) for replica in cluster.get_status()["shards"][0]["replicas"]]
        for position, voter in enumerate(voters):  # The status does not show which voter is the first.
            if "--control" not in sys.argv:
                break_links(voter, set(range(NODE_COUNT)) - set(voters))
            time.sleep(5)
            caller = voters[(position + 1) % len(voters)]
            write_all(cluster, [{"op": "put", "id": f"s{i}"} for i in range(200)], caller)
            status, body = cluster.send_request("POST", "/v1/verify", {}, caller, 40)
            if not body.get("consistent"):
                break
    assert body.get("consistent") or status == 503, f"unexpected response: {body}"
    print(f"{'OK' if status == 200 else 'BUG'}: verify at n{caller}, whose links work, returned {body}")
    exit_with_verdict(status != 200)

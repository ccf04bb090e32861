"""A partitioned node that still serves a shard omits the child of a later split. --control partitions it afterwards."""

# Deterministic.
import os
import subprocess
import sys

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, wait_until, write_all

FIRST_GROUP_ID = 61000
ISOLATED_INDEX = 2


class PartitionableCluster(Cluster):
    def start_node(self, index: int) -> None:
        os.setegid(FIRST_GROUP_ID + index)  # The group ID identifies the node's sockets in firewall rules.
        try:
            super().start_node(index)
        finally:
            os.setegid(0)

    def isolate_node(self, index: int) -> None:
        peer_ports = ", ".join(str(BASE_PORT + 10 * other + 2) for other in range(7) if other != index)
        rules = f"""table inet partition {{
            chain output {{
                type filter hook output priority 0;
                meta skgid {FIRST_GROUP_ID + index} tcp dport {{ {peer_ports} }} reject with tcp reset
                meta skgid != {FIRST_GROUP_ID + index} tcp dport {BASE_PORT + 10 * index + 2} reject with tcp reset
            }}
        }}"""
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)

    def list_shard_ids(self) -> set[int]:
        return {int(shard["id"]) for shard in self.get_status().get("shards", [])}

    def count_partially(self) -> JSON | None:
        request = {"consistency": "strong", "allow_partial": True}
        status, body = self.send_request("POST", "/v1/count", request, ISOLATED_INDEX)
        return body if status == 200 else None


if __name__ == "__main__":
    init_flags, node_flags = ["--replicas", "1"], ["--replace-after", "10s"]
    with PartitionableCluster(sys.argv[1], BASE_PORT, init_flags=init_flags, node_flags=node_flags) as cluster:
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": {"price": i}} for i in range(1000)])
        initial_ids = cluster.list_shard_ids()
        if "--control" not in sys.argv:
            cluster.isolate_node(ISOLATED_INDEX)
        for index in range(3, 7):
            cluster.start_node(index)
        child_ids = wait_until(lambda: cluster.list_shard_ids() - initial_ids, 60)
        assert child_ids, "no shard has split"
        if "--control" in sys.argv:
            assert wait_until(lambda: len(cluster.get_status(ISOLATED_INDEX)["shards"]) > len(initial_ids), 30)
            cluster.isolate_node(ISOLATED_INDEX)
        result = wait_until(cluster.count_partially, 30)
        assert result, "the isolated node returned no partial count"
    has_bug = not child_ids & set(result["missing_shards"])
    print(f"{'BUG' if has_bug else 'OK'}: the shards {sorted(child_ids)} are new, and the result is {result}")
    exit_with_verdict(has_bug)

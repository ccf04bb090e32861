"""In a busy cluster of 15 nodes, fully connected nodes fail queries that they forward to a partitioned node.

--control adds with_embedding to the queries, so that no node forwards them."""

# Needs idle cores.
import asyncio
import json
import os
import subprocess
import sys
import time
from collections import Counter

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict, write_all

NODE_COUNT, FIRST_GROUP_ID, CALLER_COUNT = 15, 61000, 330
PARTITIONED_INDEX = NODE_COUNT - 1


class GroupCluster(Cluster):
    """Each node has its own group ID, by which nftables recognizes the connections that it opens."""

    def start_node(self, index: int) -> None:
        os.setegid(FIRST_GROUP_ID + index)
        try:
            super().start_node(index)
        finally:
            os.setegid(0)


def cut_links(cluster: Cluster, index: int, others: set[int]) -> None:
    pairs = [pair for other in others for pair in ((index, other), (other, index))]
    rules = "".join(
        f"meta skgid {FIRST_GROUP_ID + source} tcp dport {cluster.get_address(target, 2).split(':')[1]} drop\n"
        for source, target in pairs
    )
    table = f"table ip cut {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


async def send_queries(address: str, allow_partial: bool, deadline: float, outcomes: Counter[str]) -> None:
    body = json.dumps({"limit": 3, "allow_partial": allow_partial, "with_embedding": IS_CONTROL})
    request = f"POST /v1/query HTTP/1.1\r\nHost: {address}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    reader, writer = await asyncio.open_connection(*address.split(":"))
    while time.time() < deadline:
        writer.write(request)
        header = await reader.readuntil(b"\r\n\r\n")
        response = json.loads(await reader.readexactly(int(header.lower().split(b"content-length:")[1].split()[0])))
        if "error" in response:
            outcomes[response["error"]["code"]] += 1
        else:
            outcomes["missing_ranges" if response.get("missing_ranges") else "complete"] += 1
    writer.close()


async def count_outcomes(addresses: list[str], seconds: int) -> Counter[str]:
    outcomes, deadline = Counter[str](), time.time() + seconds
    callers = [send_queries(addresses[i % len(addresses)], i % 2 == 0, deadline, outcomes) for i in range(CALLER_COUNT)]
    await asyncio.gather(*callers)
    return outcomes


if __name__ == "__main__":
    os.environ["GOMAXPROCS"] = "2"
    with GroupCluster(sys.argv[1], BASE_PORT, NODE_COUNT, memory_mib=256) as cluster:
        write_all(cluster, [{"op": "put", "id": f"m{i}"} for i in range(300)])
        unreachable = next(nodes for nodes in cluster.list_shard_nodes() if PARTITIONED_INDEX not in nodes)
        addresses = [cluster.get_address(index, 0) for index in range(PARTITIONED_INDEX) if index not in unreachable]
        cut_links(cluster, PARTITIONED_INDEX, unreachable)
        asyncio.run(count_outcomes(addresses, 5))  # Elections and failure detection end meanwhile.
        outcomes = asyncio.run(count_outcomes(addresses, 20))
    has_bug = outcomes["UNAVAILABLE"] + outcomes["missing_ranges"] > 20
    report_verdict(has_bug, f"in 20 s, the nodes that reach all others answered {dict(outcomes)}")

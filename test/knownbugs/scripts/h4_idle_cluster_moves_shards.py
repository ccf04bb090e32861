"""An idle cluster moves replicas back and forth without end, because keywords lower a node's reported capacity.

It runs two layouts at once. --control stores the same text in the payload, which does not change the capacity."""

import concurrent.futures
import json
import os
import random
import sys
import time
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
# Nodes, shards, records, and bytes of each record's distinct seller.
LAYOUTS = json.loads(os.environ.get("LAYOUTS", "[[4, 1, 24000, 250], [6, 7, 44000, 250]]"))
IDLE_SECONDS = 100


def observe_layout(position: int, node_count: int, shard_count: int, record_count: int, keyword_bytes: int) -> Any:
    with Cluster(BINARY, BASE_PORT + 80 * position, node_count, init_flags=["--shards", str(shard_count)]) as cluster:
        texts = (random.randbytes(keyword_bytes // 2).hex() for _ in range(record_count))
        write_all(
            cluster,
            [
                {"op": "put", "id": f"m{i}", **({"payload": text} if IS_CONTROL else {"fields": {"seller": text}})}
                for i, text in enumerate(texts)
            ],
        )
        start, previous, move_times, capacities = time.time(), None, [], set()
        while time.time() < start + IDLE_SECONDS:
            status = cluster.get_status()
            if "shards" in status:
                replicas = {
                    (shard["id"], replica["node"]) for shard in status["shards"] for replica in shard["replicas"]
                }
                move_times += [round(time.time() - start)] * len(replicas - (previous or replicas))
                previous = replicas
                capacities |= {node["record_capacity"] for node in status["nodes"]} - {0}
            time.sleep(0.25)
        print(
            f"{node_count} nodes, {shard_count} shards: capacities {min(capacities)} to {max(capacities)}, "
            f"{len(move_times)} replicas created"
        )
        return len(move_times), sum(moment > IDLE_SECONDS / 2 for moment in move_times)


def run_scenario() -> tuple[bool, str]:
    with concurrent.futures.ThreadPoolExecutor() as pool:
        counts = list(pool.map(lambda position: observe_layout(position, *LAYOUTS[position]), range(len(LAYOUTS))))
    return any(
        total >= 3 and late > 0 for total, late in counts
    ), f"replica moves in {IDLE_SECONDS} s without writes: " + "; ".join(
        f"{total} ({late} in the second half) with {layout[0]} nodes and {layout[1]} shards"
        for layout, (total, late) in zip(LAYOUTS, counts)
    )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

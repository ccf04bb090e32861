"""A node with 3,000,000 records refuses to restart with 128 MiB, so key reads and deletes fail.

--control restarts it with 256 MiB."""

# Deterministic.

import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

RECORD_COUNT = 3_000_000
BATCH_SIZE = 1000


def write_batch(first: int) -> None:
    write_all(cluster, [{"op": "put", "id": str(first + i)} for i in range(BATCH_SIZE)], batch_size=BATCH_SIZE)


def has_exited() -> bool:
    return cluster.processes[0].poll() is not None


if __name__ == "__main__":
    flags = ["--replicas", "1", "--shards", "4"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=2048, init_flags=flags) as cluster:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(write_batch, range(0, RECORD_COUNT, BATCH_SIZE)))
        cluster.stop_node(0)
        cluster.memory_mib = 256 if "--control" in sys.argv else 128
        cluster.start_node(0)
        has_result = wait_until(lambda: has_exited() or cluster.send_request("GET", "/v1/records/0")[0] == 200, 300)
        assert has_result, "the node neither exited nor answered a key read"
        has_bug = has_exited()
    print("BUG: the node exited at its start" if has_bug else "OK: the node answered a key read")
    exit_with_verdict(has_bug)

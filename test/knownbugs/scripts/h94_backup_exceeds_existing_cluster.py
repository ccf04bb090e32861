"""The backup of a full cluster that grew to seven nodes does not fit in an identical one that `init` has created.

--control lets `restore` create the cluster."""

import random
import signal
import subprocess
import sys
import time
from contextlib import ExitStack

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_schema

NODE_COUNT, BATCH_SIZE = 7, 1000


def run_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.argv[1], *arguments, "--endpoints", cluster.get_address(0, 1)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def fill_cluster(cluster: Cluster) -> None:
    """Creates records until every shard refuses them."""
    error_count = 0
    while error_count < BATCH_SIZE:
        puts = [
            {
                "op": "put",
                "id": random.randbytes(8).hex(),
                "fields": {"labels": [f"k{i}" for i in random.sample(range(200_000), 15)]},
            }
            for _ in range(BATCH_SIZE)
        ]
        error_count = len(cluster.write_operations(puts))


def is_balanced(cluster: Cluster) -> bool:
    replicas = [replica for shard in cluster.get_status()["shards"] for replica in shard["replicas"]]
    is_serving = all(replica["state"] == "serving" for replica in replicas)
    return is_serving and len(replicas) % 3 == 0 and len({replica["node"] for replica in replicas}) == NODE_COUNT


if __name__ == "__main__":
    fields = {f"f{i}": "int64" for i in range(24)} | {"tag": "keyword", "labels": "keyword_list"}
    schema_flags = ["--dimensions", "8", "--schema", write_schema(fields)]
    with Cluster(sys.argv[1], BASE_PORT, 3, 128, ["--shards", "3", *schema_flags]) as source, ExitStack() as stack:
        for index in range(3, NODE_COUNT):
            source.start_node(index)
            time.sleep(10)
        assert wait_until(lambda: is_balanced(source), 120), "the new nodes got no replicas"
        fill_cluster(source)
        time.sleep(10)
        fill_cluster(source)
        location = f"{source.directory}/backup"
        layout_flags = ["--expect-nodes", str(NODE_COUNT), "--shards", str(len(source.get_status()["shards"]))]
        result = run_command(source, "backup", location)
        assert result.returncode == 0, result.stderr
        target = Cluster(sys.argv[1], BASE_PORT + 100, NODE_COUNT, 128)
        stack.push(target)
        for index in range(NODE_COUNT):
            source.stop_node(index, signal.SIGKILL)
            target.start_node(index)
        if "--control" not in sys.argv:
            result = run_command(target, "init", *layout_flags, *schema_flags)
            assert result.returncode == 0, result.stderr
        result = run_command(target, "restore", location, *layout_flags)
    has_bug = "CAPACITY_EXCEEDED" in result.stderr
    assert has_bug or result.returncode == 0, result.stderr
    print(f"{'BUG' if has_bug else 'OK'}: {result.stderr.splitlines()[-1]}")
    exit_with_verdict(has_bug)

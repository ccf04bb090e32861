"""index add refuses an index that the node held, with the same records, until index drop.

Usage: python3 r3_readd_dropped_index.py LAGBOUND_BINARY [--control]
The control run draws the tags from 500 values instead of 30,000, so that the sample repeats each.
"""

import json
import random
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

RECORD_COUNT, TAGS_PER_RECORD, DIMENSIONS = 52_000, 4, 64


def generate_rows(distinct_tag_count: int) -> Iterator[str]:
    generator = random.Random(0)
    tags = [str(uuid.UUID(int=generator.getrandbits(128))) for _ in range(distinct_tag_count)]
    for index in range(RECORD_COUNT):
        embedding = [value - 128 for value in generator.randbytes(DIMENSIONS)]
        yield json.dumps({"id": f"m{index}", "tags": generator.sample(tags, TAGS_PER_RECORD), "embedding": embedding})


def run_command(cluster: Cluster, *arguments: str, **options: Any) -> int:
    return subprocess.run(
        [cluster.binary, *arguments, "--endpoints", cluster.get_address(0, 1)], text=True, **options
    ).returncode


def run_scenario(binary: str, is_control: bool) -> int:
    with Cluster(binary, BASE_PORT, 1, 128, ["--replicas", "1"]) as cluster:
        add_arguments = "index", "add", "tags", "keyword_list"
        run_command(cluster, *add_arguments, check=True)
        run_command(cluster, "import", "-", input="\n".join(generate_rows(500 if is_control else 30_000)), check=True)
        run_command(cluster, "verify", stdout=subprocess.DEVNULL, check=True)
        time.sleep(2)
        node = cluster.get_status()["nodes"][0]
        run_command(cluster, "index", "drop", "tags", check=True)
        time.sleep(15)
        first_exit_status = run_command(cluster, *add_arguments)
        cluster.stop_node(0)
        cluster.start_node(0)
        assert cluster.wait_until_ready(), "the node is not ready after its restart"
        second_exit_status = run_command(cluster, *add_arguments)
    has_bug = bool(first_exit_status or second_exit_status)
    print(
        "BUG:" if has_bug else "OK:",
        f"with the index, the node held {node['record_count']} records of a capacity of {node['record_capacity']}; "
        f"index add exits with {first_exit_status} after the drop, and {second_exit_status} after a restart",
    )
    return int(has_bug)


if __name__ == "__main__":
    exit_with_verdict(run_scenario(sys.argv[1], "--control" in sys.argv))

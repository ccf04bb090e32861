"""Each start begins new data log segments that are never merged, until the node runs out of file descriptors.

The node runs with `ulimit -n 128`, so that it takes about 50 starts. --control sends the same writes without
restarts."""
# Deterministic.

import glob
import os
import random
import resource
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 70


def run_scenario() -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
    with Cluster(
        BINARY, BASE_PORT, 1, init_flags=["--replicas", "1"], node_flags=["--change-retention", "1s"]
    ) as cluster:

        def list_segments() -> list[str]:
            return glob.glob(f"{cluster.directory}/n0/current/store/log/*.segment")

        failure = None
        for round_number in range(1, ROUND_COUNT + 1):
            if not IS_CONTROL:
                cluster.stop_node(0)
                cluster.start_node(0)
            operations = [
                {
                    "op": "put",
                    "id": f"m{round_number}-{i % 15}",
                    "fields": {"seller": "s" * 200},
                    "embedding": [random.random() for _ in range(64)],
                    "payload": "x" * 1000,
                }
                for i in range(20)
            ]
            if not cluster.wait_until_ready(20) or cluster.write_operations(operations, timeout=20):
                failure = [line for line in open(f"{cluster.directory}/n0.log") if "too many open files" in line][-1]
                print("exit status", cluster.processes[0].poll(), failure.replace(cluster.directory, ".").strip())
                break
            if round_number == 20:
                segment_count = len(list_segments())
                time.sleep(30)
                print(
                    f"after 20 rounds: {segment_count} segments, and {len(list_segments())} after 30 s without writes"
                )
        return failure is not None, (
            f"the node {'ran out of descriptors' if failure else 'serves'} after {round_number} rounds, "
            f"with {len(list_segments())} segments of {sum(map(os.path.getsize, list_segments())) >> 10} KiB in all"
        )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

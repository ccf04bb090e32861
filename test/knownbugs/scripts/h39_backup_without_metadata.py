"""`backup` fails while the only shard has a majority, and the metadata group has none.

Usage: python3 h39_backup_without_metadata.py LAGBOUND_BINARY [--control]

With --control, the metadata group keeps its majority.
"""

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv


def run_scenario() -> int:
    with Cluster(BINARY, BASE_PORT, node_count=5, init_flags=["--shards", "1"]) as cluster:
        for index in (2, 3) if IS_CONTROL else (2, 3, 4):
            cluster.stop_node(index, 9)
        assert not cluster.write_operations([{"op": "put", "id": "a", "fields": {"price": 1}}])
        result = subprocess.run(
            [
                BINARY,
                "backup",
                f"{cluster.directory}/backup",
                "--timeout",
                "8s",
                "--endpoints",
                cluster.get_address(0, 1),
            ],
            capture_output=True,
            text=True,
        )
    print(f"{'BUG' if result.returncode else 'OK'}: backup exited with {result.returncode}: {result.stderr.strip()}")
    return int(result.returncode != 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario())

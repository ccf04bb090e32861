"""`decommission` of a running node is accepted, and then makes no progress while another node is down.

Usage: python3 h29_decommission_waits_for_down_node.py LAGBOUND_BINARY [--control]

n1 of five nodes is killed, and n0 is decommissioned. Three live nodes remain. With --control, n1 keeps running.
"""
# Deterministic.

import signal
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

BINARY: str = sys.argv[1]
IS_CONTROL: bool = "--control" in sys.argv


def run_command(cluster: Cluster, index: int, *arguments: str) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(
        [BINARY, *arguments, "--endpoints", cluster.get_address(index, 1)], capture_output=True, text=True, timeout=150
    )
    last_line = (result.stdout.strip() or result.stderr.strip()).rpartition("\n")[2]
    print(f"$ lagbound {' '.join(arguments)}: exit {result.returncode}: {last_line}")
    return result


def run_scenario() -> int:
    with Cluster(BINARY, BASE_PORT, node_count=5) as cluster:
        assert not cluster.write_operations([{"op": "put", "id": f"m{i}", "fields": {"price": i}} for i in range(100)])
        if not IS_CONTROL:
            cluster.stop_node(1, signal.SIGKILL)
        assert wait_until(lambda: all(shard["leader"] for shard in cluster.get_status(2)["shards"]), 30), (
            "a shard has no leader after 30 s"
        )
        result = run_command(cluster, 2, "decommission", "n0", "--timeout", "45s")
        assert result.returncode == 0 or "OUTCOME_UNKNOWN" in result.stderr, result.stderr
        status = cluster.get_status(2)
    replica_count = sum(node["replica_count"] for node in status["nodes"] if node["name"] == "n0")
    print(f"{'BUG' if replica_count else 'OK'}: n0 holds {replica_count} replicas; warnings: {status['warnings']}")
    return int(replica_count > 0)


if __name__ == "__main__":
    exit_with_verdict(run_scenario())

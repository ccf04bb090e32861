"""A node misses the drop and the second add of an index in a cluster of 0.6.0, and returns upgraded. It is not ready,
because the field's values exceed its index memory. It may be ready if it happens to apply the drop by itself.

--control upgrades the other nodes before the drop, and does not finalize."""

import os
import sys

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all, write_schema

RECORD_COUNT = 60_000


def restart_node(cluster: Cluster, index: int) -> None:
    cluster.stop_node(index)
    cluster.start_node(index)
    assert cluster.wait_until_ready(SETUP_TIMEOUT), f"n{index} is not ready after its restart"


def find_outcome(cluster: Cluster) -> str | None:
    """Returns "ready" or "full", and None while n2 is catching up."""
    status, body = cluster.send_request("GET", "/readyz", index=2)
    if status == 200:
        return "ready"
    return "full" if "exceed the index memory" in str(body) else None


if __name__ == "__main__":
    flags = ["--dimensions", "2", "--schema", write_schema({"photos": "keyword_list"})]
    with Cluster(os.environ["LAGBOUND_PREVIOUS_BINARY"], BASE_PORT, 3, 512, flags) as cluster:
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": {"photos": ["none"]}} for i in range(100)])
        cluster.flags_by_index[2] = ["--memory-limit", "128MiB"]
        if IS_CONTROL:
            cluster.binary = sys.argv[1]
        for index in range(3) if IS_CONTROL else [2]:
            restart_node(cluster, index)
        cluster.stop_node(2)
        run_until_success(cluster, "index", "drop", "photos")
        puts: list[JSON] = [
            {"op": "put", "id": f"m{i}", "fields": {"photos": [f"{i}-{j}-".ljust(200, "x") for j in range(4)]}}
            for i in range(RECORD_COUNT)
        ]
        write_all(cluster, puts)
        run_until_success(cluster, "index", "add", "photos", "keyword_list")
        cluster.binary = sys.argv[1]
        cluster.start_node(2)
        outcome = wait_until(lambda: find_outcome(cluster), SETUP_TIMEOUT)
    assert outcome, f"n2 is neither ready nor full after {SETUP_TIMEOUT} s"
    report_verdict(outcome != "ready", f"n2 is {outcome}")

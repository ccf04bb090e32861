"""A node with less than half of its disk reserve logs no entry. So its delete markers do not expire, and keep their
space.

--control leaves the disk's space free."""
# Deterministic.

import random

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from full_disk import FAULTS_BINARY, measure_directory, start_with_spent_reserve, wait_for_reserve
from support import IS_CONTROL, report_verdict, wait_until, write_all

MARKER_COUNT, EXPIRY_TIMEOUT = 20_000, 20
# The ids have 2.5 MB of entropy.
MIN_MARKER_BYTES = 1 << 20

if __name__ == "__main__":
    with Cluster(FAULTS_BINARY, BASE_PORT, 1, init_flags=["--replicas", "1", "--shards", "1"]) as cluster:
        results = f"{cluster.directory}/n0/current/store/results"
        deletes: list[JSON] = [
            {"op": "delete", "id": random.randbytes(128).hex(), "source_version": 1} for _ in range(MARKER_COUNT)
        ]
        write_all(cluster, deletes)
        assert wait_until(lambda: measure_directory(results) > 2 * MIN_MARKER_BYTES, SETUP_TIMEOUT), (
            "no marker is stored"
        )
        wait_for_reserve(cluster, 0)
        cluster.stop_node(0)
        cluster.node_flags += ["--source-version-retention", "1s"]
        if IS_CONTROL:
            cluster.start_node(0)
        else:
            start_with_spent_reserve(cluster, 0)
        assert wait_until(lambda: cluster.count_records() is not None, SETUP_TIMEOUT), "the node answers no count"
        has_bug = not wait_until(lambda: measure_directory(results) < MIN_MARKER_BYTES, EXPIRY_TIMEOUT)
        summary = f"the markers take {measure_directory(results)} bytes after their retention of 1 s"
    report_verdict(has_bug, summary)

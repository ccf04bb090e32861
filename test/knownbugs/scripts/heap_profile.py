"""Reads the allocations of a node from its heap profile."""

import os
import re

from cluster import SETUP_TIMEOUT, Cluster

SAMPLE_PATTERN = re.compile(r"^\d+: \d+ \[\d+: (\d+)\] @.*\n((?:#.*\n)+)", re.MULTILINE)


def set_sampling_interval(byte_count: int) -> None:
    """Nodes that start afterwards sample once in byte_count bytes. Their profiles omit most smaller objects."""
    os.environ["GODEBUG"] = f"memprofilerate={byte_count}"


def sum_allocated_bytes(cluster: Cluster, function: str) -> int:
    for _ in range(3):  # A profile can be two collections old.
        profile = cluster.send_request("GET", "/debug/pprof/heap?gc=1&debug=1", timeout=SETUP_TIMEOUT)[1]["text"]
    return sum(int(size) for size, stack in SAMPLE_PATTERN.findall(profile) if function in stack)

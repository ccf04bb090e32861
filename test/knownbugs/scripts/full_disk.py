"""Makes a node of the fault build see a full disk, on which less than half of its reserve remains."""

import json
import os
from pathlib import Path

from cluster import SETUP_TIMEOUT, Cluster
from support import wait_until

FAULTS_BINARY = os.environ["LAGBOUND_FAULTS_BINARY"]
MIN_RESERVE_BYTES, REMAINING_BYTES = 15 << 20, 4 << 20


def get_allocated_bytes(path: Path) -> int:
    try:
        return path.stat().st_blocks * 512
    except FileNotFoundError:
        return 0


def measure_directory(path: str) -> int:
    return sum(get_allocated_bytes(Path(root, name)) for root, _, names in os.walk(path) for name in names)


def wait_for_reserve(cluster: Cluster, index: int) -> None:
    path = f"{cluster.directory}/n{index}/reserve"
    assert wait_until(lambda: measure_directory(path) >= MIN_RESERVE_BYTES, SETUP_TIMEOUT), f"n{index} has no reserve"


def start_with_spent_reserve(cluster: Cluster, index: int) -> None:
    """Starts the stopped node at index."""
    kept_bytes = 0
    for path in Path(f"{cluster.directory}/n{index}/reserve").iterdir():
        if (kept_bytes := kept_bytes + get_allocated_bytes(path)) > REMAINING_BYTES:
            path.unlink()
    directory = Path(f"{cluster.directory}/f{index}")
    directory.mkdir()
    (directory / "faults.json").write_text(json.dumps({"IsDiskReportedFull": True}))
    # The node creates a socket there, whose path must be short.
    os.chdir(cluster.directory)
    os.environ["LAGBOUND_FAULT_DIRECTORY"] = directory.name
    cluster.start_node(index)
    del os.environ["LAGBOUND_FAULT_DIRECTORY"]

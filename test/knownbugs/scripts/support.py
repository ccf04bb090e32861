"""Functions that several reproduction scripts use."""

import atexit
import json
import os
import sys
import tempfile
import time
from collections.abc import Callable
from typing import NoReturn, TypeVar

from cluster import JSON, SETUP_TIMEOUT, Cluster

T = TypeVar("T")
IS_CONTROL = "--control" in sys.argv
VIOLATION_EXIT_STATUS = 3  # An uncaught exception, which is a failed setup, gives 1.


def exit_with_verdict(has_bug: int) -> NoReturn:
    sys.exit(VIOLATION_EXIT_STATUS if has_bug else 0)


def report_verdict(has_bug: bool, summary: str) -> NoReturn:
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)


def wait_until(predicate: Callable[[], T], timeout: float, interval: float = 0.1) -> T | None:
    """Returns the first true value of predicate, or None after timeout seconds."""
    deadline = time.time() + timeout
    while time.time() < deadline:
        if value := predicate():
            return value
        time.sleep(interval)
    return None


def write_all(cluster: Cluster, operations: list[JSON], index: int = 0, batch_size: int = 500) -> None:
    for start in range(0, len(operations), batch_size):
        errors = cluster.write_operations(operations[start : start + batch_size], index, timeout=SETUP_TIMEOUT)
        assert not errors, f"a write failed: {errors[0]}"


def wait_for_leader(cluster: Cluster) -> int:
    """Returns the node index of the first shard's leader."""
    name = wait_until(lambda: (cluster.get_status().get("shards") or [{}])[0].get("leader"), SETUP_TIMEOUT)
    assert name, f"the first shard has no leader after {SETUP_TIMEOUT} s"
    return int(name[1:])


def read_record(cluster: Cluster, record_id: str, index: int = 0, timeout: float = SETUP_TIMEOUT) -> tuple[int, JSON]:
    """Returns the first response with HTTP status 200 or 404, or the last one after timeout seconds."""
    deadline = time.time() + timeout
    while True:
        status, body = cluster.send_request("GET", f"/v1/records/{record_id}", index=index)
        if status in (200, 404) or time.time() >= deadline:
            return status, body
        time.sleep(0.1)


def run_until_success(cluster: Cluster, *arguments: str, index: int = 0) -> None:
    """Repeats a command until it succeeds, since the node at index may still be starting."""
    deadline = time.time() + SETUP_TIMEOUT
    while (result := cluster.run_command(*arguments, index=index)).returncode:
        assert time.time() < deadline, f"{arguments[0]} still fails after {SETUP_TIMEOUT} s: {result.stdout}"
        time.sleep(1)


def write_schema(fields: dict[str, str]) -> str:
    """Returns the path of a schema file that is removed at exit."""
    with tempfile.NamedTemporaryFile("w", suffix=".json", delete=False) as file:
        json.dump({"fields": fields}, file)
    atexit.register(os.remove, file.name)
    return file.name

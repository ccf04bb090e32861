"""A Python write with an idempotency key fails the operations that it has not sent within 5 minutes.

--control passes no key."""

# Deterministic.

import sys
import time
from collections.abc import Iterator
from unittest import mock

import lagbound

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict

DELAY_SECONDS = 301


def generate_operations() -> Iterator[lagbound.Put]:
    yield from (lagbound.Put(f"m{i}") for i in range(2000))
    # The client counts the time of either clock, as after a suspend.
    read_wall_clock = time.time
    mock.patch("time.time", lambda: read_wall_clock() + DELAY_SECONDS).start()
    yield lagbound.Put("last")


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        with lagbound.Client(cluster.get_address(0, 0)) as client:
            key = None if IS_CONTROL else "key"
            results = client.write(generate_operations(), idempotency_key=key, raise_on_error=False)
    errors = [result.error for result in results if result.error]
    report_verdict(bool(errors), f"{len(errors)} of {len(results)} operations failed: {errors[:1]}")

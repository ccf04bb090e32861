"""Concurrent exact searches that end in a tie of thousands of records wait 3 s for memory, and get OVERLOADED.

--control gives each record its own embedding."""

# The searches must take over 3 s in total.

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

RECORD_COUNT, CLIENT_COUNT, SEARCH_COUNT, DIMENSIONS = 64_000, 24, 48, 8
MIN_WAIT_SECONDS = 2.5  # The promise is 0.5 s. The rest allows for the work before the wait.


def generate_embedding() -> list[int]:
    return [random.randint(1, 1000) if "--control" in sys.argv else i for i in range(DIMENSIONS)]


def measure_refusal(_: int) -> float:
    """Returns the seconds until a search got OVERLOADED, or 0 after any other outcome."""
    start = time.monotonic()
    body = cluster.send_request("POST", "/v1/search", {"embedding": [1] * DIMENSIONS, "exact": True})[1]
    return time.monotonic() - start if body.get("error", {}).get("code") == "OVERLOADED" else 0


if __name__ == "__main__":
    random.seed(1)
    init_flags = ["--replicas", "1", "--dimensions", str(DIMENSIONS)]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=init_flags) as cluster:
        ids = [f"r{i}" for i in range(RECORD_COUNT)]
        write_all(cluster, [{"op": "put", "id": record_id, "embedding": generate_embedding()} for record_id in ids])
        wait_until(lambda: cluster.get_status().get("max_index_lag_ms") == 0, 60)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            durations = [d for d in executor.map(measure_refusal, range(SEARCH_COUNT)) if d > MIN_WAIT_SECONDS]
    summary = f"{len(durations)} of {SEARCH_COUNT} searches got OVERLOADED after more than {MIN_WAIT_SECONDS} s"
    print(("BUG: " if durations else "OK: ") + summary)
    exit_with_verdict(bool(durations))

"""200 clients send batches of 20 KB whose payload is nested 10,001 deep. An empty node exceeds its memory limit.

--control sends a flat payload of the same length."""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

CLIENT_COUNT = 200
DEPTH = 10_001
LOAD_SECONDS = 15
PAYLOAD = b"[" + b"0," * (DEPTH - 2) + b"10]" if "--control" in sys.argv else b"[" * DEPTH + b"]" * DEPTH
BODY = b'{"operations":[{"op":"put","id":"a","payload":' + PAYLOAD + b'},{"op":"put","id":"b"}]}'


def send_batches(cluster: Cluster) -> Counter[int]:
    statuses: Counter[int] = Counter()
    deadline = time.time() + LOAD_SECONDS
    while time.time() < deadline:
        statuses[cluster.send_request("POST", "/v1/write", BODY)[0]] += 1
    return statuses


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            statuses = sum(executor.map(send_batches, [cluster] * CLIENT_COUNT), Counter[int]())
        peak_mib = cluster.get_peak_mib(0)
    has_bug = peak_mib > cluster.memory_mib
    print(f"{'BUG' if has_bug else 'OK'}: peak RSS {peak_mib:.0f} of {cluster.memory_mib} MiB; HTTP {dict(statuses)}")
    exit_with_verdict(has_bug)

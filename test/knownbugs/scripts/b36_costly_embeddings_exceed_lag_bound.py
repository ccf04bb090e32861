"""A burst of embeddings with an offset, after embeddings of low intrinsic dimension, exceeds the lag bound.

The graph window is sized by the cheap inserts. --control omits the offset, so that the burst gets plain codes."""

# Depends on the ratio of the two insert costs.

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

DIMENSIONS, BATCH_SIZE, LAG_BOUND_SECONDS, PHASE_SECONDS = 1536, 200, 5, 12
DIGITS, SIGNS = bytes(48 + i % 10 for i in range(256)), b" -" * 128


def encode_low_rank_embedding() -> bytes:
    return b"%d,%d,%d," % tuple(random.randint(-500, 500) for _ in range(3)) * (DIMENSIONS // 3)


def encode_noisy_embedding(has_offset: bool) -> bytes:
    """Returns components from 500 to 509 with has_offset, and otherwise from -9 to 9."""
    text = bytearray(b"500," if has_offset else b"  0,") * DIMENSIONS
    text[2::4] = random.randbytes(DIMENSIONS).translate(DIGITS)
    if not has_offset:
        text[1::4] = random.randbytes(DIMENSIONS).translate(SIGNS)
    return bytes(text)


def encode_batches(prefix: bytes, embeddings: list[bytes]) -> list[bytes]:
    puts = [b'{"op":"put","id":"%s%d","embedding":[%s]}' % (prefix, i, text[:-1]) for i, text in enumerate(embeddings)]
    return [b'{"operations":[%s]}' % b",".join(puts[i : i + BATCH_SIZE]) for i in range(0, len(puts), BATCH_SIZE)]


def write_batch(cluster: Cluster, body: bytes, deadline: float) -> None:
    while time.monotonic() < deadline:
        status, response = cluster.send_request("POST", "/v1/write", body)
        assert status != 400, f"the batch is invalid: {response}"
        if status == 200 and not any("error" in result for result in response["results"]):
            return
        time.sleep(0.05)


def measure_max_lag(cluster: Cluster, batches: list[bytes]) -> float:
    """Writes batches, and returns the longest time until a count covered the writes acknowledged before it."""
    max_lag, deadline, is_writing = 0.0, time.monotonic() + PHASE_SECONDS, True
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(write_batch, cluster, body, deadline) for body in batches]
        while is_writing:
            is_writing, start = not all(future.done() for future in futures), time.monotonic()
            assert wait_until(lambda: cluster.send_request("POST", "/v1/count", {})[0] == 200, 60), "no count succeeded"
            max_lag = max(max_lag, time.monotonic() - start)
            time.sleep(0.05)
    for future in futures:
        future.result()
    return max_lag


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])  # More cores index the whole burst in time.
    random.seed(1)
    cheap_batches = encode_batches(b"a", [encode_low_rank_embedding() for _ in range(20_000)])
    burst_batches = encode_batches(b"b", [encode_noisy_embedding("--control" not in sys.argv) for _ in range(16_000)])
    init_flags = ["--replicas", "1", "--shards", "1", "--metric", "l2", "--dimensions", str(DIMENSIONS)]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=512, init_flags=init_flags) as cluster:
        cheap_lag, burst_lag = measure_max_lag(cluster, cheap_batches), measure_max_lag(cluster, burst_batches)
    has_bug = burst_lag > LAG_BOUND_SECONDS
    print(f"{'BUG' if has_bug else 'OK'}: the index lagged by {burst_lag:.1f} s, and by {cheap_lag:.1f} s before")
    exit_with_verdict(has_bug)

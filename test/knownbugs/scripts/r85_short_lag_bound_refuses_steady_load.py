"""With a short lag bound, a mostly idle node refuses a steady load of ordinary embeddings.

A report releases one graph window, which is sized for the costliest embeddings. --control uses the default bound."""

# Depends on the speed of the processors.

import json
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

DIMENSIONS, BATCH_SIZE, RECORDS_PER_SECOND, PHASE_SECONDS = 1536, 5, 350, 6
BATCHES_PER_PHASE = RECORDS_PER_SECOND * PHASE_SECONDS // BATCH_SIZE
MAX_REFUSED_FRACTION = 0.15
DIGITS, SIGNS = bytes(48 + i % 10 for i in range(256)), b" -" * 128


def encode_put(record_id: int) -> bytes:
    text = bytearray(b" 0,") * DIMENSIONS
    text[0::3] = random.randbytes(DIMENSIONS).translate(SIGNS)
    text[1::3] = random.randbytes(DIMENSIONS).translate(DIGITS)
    return b'{"op":"put","id":"%d","embedding":[%s]}' % (record_id, text[:-1])


def write_batch(cluster: Cluster, batch_index: int) -> int:
    """Returns the number of refused operations."""
    puts = [encode_put(batch_index * BATCH_SIZE + i) for i in range(BATCH_SIZE)]
    status, response = cluster.send_request("POST", "/v1/write", b'{"operations":[%s]}' % b",".join(puts))
    results = response["results"] if status == 200 else [response] * BATCH_SIZE
    errors = [result["error"] for result in results if "error" in result]
    assert all(error["code"] == "OVERLOADED" for error in errors), f"a write failed: {json.dumps(errors)}"
    return len(errors)


def measure_refused_fraction(cluster: Cluster, phase_index: int) -> float:
    start, futures = time.monotonic(), []
    with ThreadPoolExecutor(64) as pool:
        for i in range(BATCHES_PER_PHASE):
            time.sleep(max(0, start + i * BATCH_SIZE / RECORDS_PER_SECOND - time.monotonic()))
            futures.append(pool.submit(write_batch, cluster, phase_index * BATCHES_PER_PHASE + i))
    return sum(future.result() for future in futures) / (BATCHES_PER_PHASE * BATCH_SIZE)


def get_cpu_seconds(cluster: Cluster) -> float:
    with open(f"/proc/{cluster.processes[0].pid}/stat") as file:
        return sum(map(int, file.read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # The window grows with the number of workers.
    lag_bound = "5s" if "--control" in sys.argv else "200ms"
    init_flags = ["--replicas", "1", "--shards", "1", "--dimensions", str(DIMENSIONS), "--lag-bound", lag_bound]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=512, init_flags=init_flags) as cluster:
        measure_refused_fraction(cluster, 0)  # Replaces the initial rates.
        previous_cpu_seconds = get_cpu_seconds(cluster)
        refused_fraction = measure_refused_fraction(cluster, 1)
        used_cores = (get_cpu_seconds(cluster) - previous_cpu_seconds) / PHASE_SECONDS
    has_bug = refused_fraction > MAX_REFUSED_FRACTION
    print(f"{'BUG' if has_bug else 'OK'}: {refused_fraction:.1%} of the puts were refused at {used_cores:.2f} cores")
    exit_with_verdict(has_bug)

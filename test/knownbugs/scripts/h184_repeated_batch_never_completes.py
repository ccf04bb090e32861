"""With a short lag bound, an elastic batch of over 1 MiB for one shard that is repeated with its key
never completes on an idle node.

Admission charges the applied chunks again in each repeat, and then refuses the others.
--control repeats only the refused operations."""

# Depends on the speed of the processors.

import json
import os
import random
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

DIMENSIONS, BATCH_SIZE, BATCH_COUNT, TIMEOUT_SECONDS = 768, 1000, 1, 20


def write_batch(cluster: Cluster, key: str) -> bool:
    """Repeats one batch, each time on an index without a backlog. Returns whether every put succeeded."""
    puts = [
        {"op": "put", "id": f"{key}-{i}", "embedding": random.choices(range(-9, 10), k=DIMENSIONS)}
        for i in range(BATCH_SIZE)
    ]
    start, refusal_counts = time.monotonic(), []
    while time.monotonic() - start < TIMEOUT_SECONDS:
        body = json.dumps({"operations": puts, "elastic": True}, separators=(",", ":")).encode()
        status, response = cluster.send_request("POST", "/v1/write", body, headers={"Idempotency-Key": key})
        assert status == 200, f"the write failed: {response}"
        errors = {i: result["error"] for i, result in enumerate(response["results"]) if "error" in result}
        assert all(error["code"] == "OVERLOADED" for error in errors.values()), f"unexpected errors: {errors}"
        refusal_counts.append(len(errors))
        if not errors:
            break
        if "--control" in sys.argv:
            puts = [puts[i] for i in errors]
        time.sleep(max(int(error["retry_after_ms"]) for error in errors.values()) / 1000)
        cluster.send_request("POST", "/v1/count", {"consistency": "strong"})
    record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1].get("count")
    print(f"{key}: {time.monotonic() - start:.1f} s, {record_count} records, refusals per attempt: {refusal_counts}")
    return refusal_counts[-1] == 0


if __name__ == "__main__":
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # More cores have a larger graph window.
    init_flags = ["--replicas", "1", "--shards", "1", "--metric", "l2", "--dimensions", str(DIMENSIONS)]
    init_flags += ["--lag-bound", "200ms"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=512, init_flags=init_flags) as cluster:
        has_bug = not all(write_batch(cluster, f"batch{i}") for i in range(BATCH_COUNT))
    print(f"BUG: a batch is incomplete after {TIMEOUT_SECONDS} s" if has_bug else "OK: every batch completed")
    exit_with_verdict(has_bug)

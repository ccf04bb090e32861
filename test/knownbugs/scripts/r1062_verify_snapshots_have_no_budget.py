"""The snapshots of verify on 512 shards take over 1 MiB, which no budget holds.

--control has 4 shards."""
# Needs idle cores.

import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from heap_profile import set_sampling_interval, sum_allocated_bytes
from support import IS_CONTROL, report_verdict

MAX_UNRESERVED_BYTES = 512 << 10

if __name__ == "__main__":
    set_sampling_interval(64)
    flags = ["--replicas", "1", "--shards", "4" if IS_CONTROL else "512"]
    with Cluster(sys.argv[1], BASE_PORT, 1, 512, flags) as cluster, ThreadPoolExecutor() as pool:
        samples = [sum(cluster.list_metric_values("lagbound_budget_used_bytes"))]
        response = pool.submit(cluster.send_request, "POST", "/v1/verify", timeout=SETUP_TIMEOUT)
        while not response.done():
            samples.append(sum(cluster.list_metric_values("lagbound_budget_used_bytes")))
        assert response.result()[0] == 200, f"verify failed: {response.result()}"
        snapshot_bytes, reserved_bytes = sum_allocated_bytes(cluster, "BeginSnapshot"), int(max(samples) - samples[0])
    has_bug = snapshot_bytes - reserved_bytes > MAX_UNRESERVED_BYTES
    report_verdict(has_bug, f"the snapshots took {snapshot_bytes} bytes, and the budgets rose by {reserved_bytes}")

"""A legal filter of 123,120 integers compiles to more memory than the whole budget of scans on a 128 MiB node.

--control sends 2,400 integers."""

# Deterministic.

import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from heap_profile import set_sampling_interval, sum_allocated_bytes
from support import IS_CONTROL, report_verdict, wait_until, write_schema

FIELDS = {f"f{i}": "int64" for i in range(15)}
ALTERNATIVE_COUNT, VALUE_COUNT = 16, 10 if IS_CONTROL else 513

if __name__ == "__main__":
    set_sampling_interval(4096)  # The hash table of each condition has 32 KiB.
    alternative = {name: {"in": list(range(VALUE_COUNT))} for name in FIELDS}
    body = {"filter": {"$or": [alternative] * ALTERNATIVE_COUNT}}
    flags = ["--replicas", "1", "--shards", "1", "--schema", write_schema(FIELDS)]
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=flags) as cluster:
        is_answered = wait_until(lambda: cluster.send_request("POST", "/v1/count", body)[0] == 200, SETUP_TIMEOUT)
        assert is_answered, "no count succeeded"
        budget_bytes = int(cluster.list_metric_values("lagbound_budget_limit_bytes", label='"scan"')[0])
        compiled_bytes = sum_allocated_bytes(cluster, "NewMatcher")
    report_verdict(compiled_bytes > budget_bytes, f"the scan took {compiled_bytes} bytes of a budget of {budget_bytes}")

"""While a node converts its codes to 4 bits, it refuses writes at 55% of its capacity, far below the lag bound.

--control keeps the memory limit high, so that no conversion begins. The node needs 3 GB of memory and 4 GB of disk."""

# Needs idle cores.
import json
import sys
from pathlib import Path

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict

RECORD_COUNT, LOAD_SHARE, LAG_BOUND_MS = 600_000, 0.55, 5000
INIT_FLAGS = "--dimensions 768 --element-type float16 --replicas 1 --shards 3"
BENCH_FLAGS = (
    "--mix churn --search-rate 0 --read-rate 0 --query-rate 0 --recall-queries 0 --search-only-duration 0 "
    "--read-back-fraction 0 --skip-verify --settle-timeout 1s --concurrency 48"
)


def run_bench(cluster: Cluster, flags: str) -> JSON:
    report_path = Path(cluster.directory) / "report.json"
    report_path.unlink(missing_ok=True)
    path_flags = ["--model-file", f"{cluster.directory}/model", "--output", str(report_path)]
    result = cluster.run_command("bench", *path_flags, *BENCH_FLAGS.split(), *flags.split())
    assert report_path.exists(), f"bench wrote no report: {result.stdout}"
    report: JSON = json.loads(report_path.read_text())["run"]
    return report


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, memory_mib=8192, init_flags=INIT_FLAGS.split()) as cluster:
        report = run_bench(cluster, f"--records {RECORD_COUNT} --closed-loop --duration 12s")
        rate = int(LOAD_SHARE * report["searchable_changes_per_second"])
        (used_bytes,) = cluster.list_metric_values("lagbound_budget_used_bytes", label='budget="index"')
        cluster.stop_node(0)
        if not IS_CONTROL:
            cluster.memory_mib = int(2 * used_bytes / 2**20)  # The index budget is then just over half full.
        cluster.start_node(0)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "the node is not ready after its restart"
        burst_flags = "--duration 17s --burst-factor 3 --burst-start 2s --burst-length 15s"
        total = run_bench(cluster, f"--records 0 --rate {rate // 3} {burst_flags}")["total"]
        converted_share = max(cluster.list_metric_values("lagbound_short_code_ratio"))
    writes, lag_ms = total["requests"]["write"], total["max_server_lag_ms"]
    refused_share = writes["refused"] / (writes["succeeded"] + writes["refused"])
    has_bug = refused_share > 0.01 and lag_ms < LAG_BOUND_MS / 2
    summary = f"{refused_share:.1%} of {rate} changes/s were refused, at a lag of up to {lag_ms} ms"
    report_verdict(has_bug, f"{summary}, with {converted_share:.0%} of the codes converted")

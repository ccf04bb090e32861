"""A node that was down during `index add` waits for memory without any status warning, and `verify` stays unavailable.

Usage: python3 r12_waiting_backfill_has_no_warning.py LAGBOUND_BINARY [--control]

Node n2 has 128 MiB and the others 256 MiB. With --control, n2 also has 256 MiB.
"""

import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

RECORD_COUNT = 50000
BINARY, IS_CONTROL = sys.argv[1], "--control" in sys.argv


def run_scenario() -> int:
    with Cluster(BINARY, BASE_PORT, memory_mib=256) as cluster:
        endpoints = ["--endpoints", cluster.get_address(0, 1)]
        cluster.stop_node(2)
        cluster.memory_mib = 256 if IS_CONTROL else 128
        cluster.start_node(2)
        assert cluster.wait_until_ready()
        subprocess.run([BINARY, "index", "drop", "seller", *endpoints], check=True)
        for start in range(0, RECORD_COUNT, 500):
            assert not cluster.write_operations(
                [
                    {"op": "put", "id": f"m{i}", "fields": {"seller": str(i).ljust(200, "x")}}
                    for i in range(start, start + 500)
                ]
            )
        cluster.stop_node(2)
        subprocess.run([BINARY, "index", "add", "seller", "keyword", *endpoints], check=True, timeout=60)
        cluster.start_node(2)
        assert cluster.wait_until_ready()
        time.sleep(10)
        verify_status, verify_body = cluster.send_request("POST", "/v1/verify", {}, timeout=100)
        print("verify:", verify_body)
        statuses = [cluster.get_status(index) for index in range(3)]
        warnings = {warning for status in statuses for warning in status["warnings"]}
        print("warnings:", sorted(warnings), "index:", statuses[2]["indexes"][-1])
    warning_count = sum("backfill" in warning for warning in warnings)
    has_bug = verify_status != 200 and warning_count == 0
    print(
        f"{'BUG' if has_bug else 'OK'}: verify gets HTTP {verify_status}, and status has {warning_count} backfill "
        f"warnings"
    )
    return int(has_bug)


if __name__ == "__main__":
    exit_with_verdict(run_scenario())

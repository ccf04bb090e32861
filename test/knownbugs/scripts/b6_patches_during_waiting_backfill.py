"""Price patches during a backfill that waits for memory take every replica's index out of service.

Usage: python3 b6_patches_during_waiting_backfill.py LAGBOUND_BINARY [--control]
--control sends the same records and patches, but no `index add`.
"""

import random
import sys
import time
from typing import Any

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, wait_until

RECORD_COUNT, BATCH_SIZE, OBSERVATION_SECONDS = 60000, 500, 25


def get_index_state(cluster: Cluster) -> Any:
    return next(index["state"] for index in cluster.get_status()["indexes"] if index["field"] == "photos")


def has_backfill_warning(cluster: Cluster) -> bool:
    return any("backfill" in warning for warning in cluster.get_status()["warnings"])


def create_put(number: int) -> JSON:
    url = f"https://img.example.com/{number}/".ljust(250, "x")
    # The estimate of `index add` does not extrapolate a keyword that one list holds twice.
    fields = {"seller": "s", "category": "c", "price": 1, "expires_at": 0, "photos": [url, url]}
    return {
        "op": "put",
        "id": f"m{number}",
        "fields": fields,
        "embedding": [round(random.gauss(0, 1), 3) for _ in range(8)],
    }


def run_scenario(cluster: Cluster, is_control: bool) -> int:
    assert cluster.send_request("PUT", "/v1/indexes/photos", {"type": "keyword_list"})[0] == 200
    assert wait_until(lambda: get_index_state(cluster) == "ready", 20)
    assert cluster.send_request("DELETE", "/v1/indexes/photos")[0] == 200
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        errors = cluster.write_operations([create_put(number) for number in range(start, start + BATCH_SIZE)])
        assert not errors, errors[0]
    assert wait_until(lambda: cluster.send_request("POST", "/v1/count", {})[1].get("count") == RECORD_COUNT, 30)
    if not is_control:
        status, body = cluster.send_request("PUT", "/v1/indexes/photos", {"type": "keyword_list"})
        print("index add:", status, body)
        if status == 200:
            assert wait_until(lambda: has_backfill_warning(cluster), 30), "the backfill does not wait for memory"
            print("while the backfill waits, before any patch:", cluster.send_request("POST", "/v1/count", {}))
    patch_count = 0
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        patches = [
            {"op": "patch", "id": f"m{number}", "fields": {"price": 2}} for number in range(start, start + BATCH_SIZE)
        ]
        errors = cluster.write_operations(patches, timeout=20)
        patch_count += BATCH_SIZE - len(errors)
        if errors:
            print("patch:", errors[0])
            break
    requests = [
        ("/v1/count", {}),
        ("/v1/query", {"filter": {"seller": "s"}, "limit": 1}),
        ("/v1/search", {"like_id": "m1"}),
    ]
    request_count, failure_count, failure, deadline = 0, 0, None, time.time() + OBSERVATION_SECONDS
    while time.time() < deadline and (failure_count or request_count < 9):
        path, request = requests[request_count % 3]
        status, body = cluster.send_request("POST", path, request, index=request_count // 3 % 3)
        request_count += 1
        if status != 200:
            failure_count, failure = failure_count + 1, (path, status, body)
    ready_count = sum(cluster.send_request("GET", "/readyz", index=index)[0] == 200 for index in range(3))
    if failure:
        print("last failure:", failure)
        cluster.send_request("DELETE", "/v1/indexes/photos")
        print("ready again after `index drop`:", cluster.wait_until_ready(30))
    has_bug = failure_count > request_count // 2
    print(
        "BUG:" if has_bug else "OK:",
        f"{patch_count} of {RECORD_COUNT} price patches applied; then {failure_count} of {request_count} index "
        f"requests "
        f"on other fields failed, and {ready_count} of 3 nodes were ready",
    )
    return int(has_bug)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--dimensions", "8"]) as started:
        exit_with_verdict(run_scenario(started, "--control" in sys.argv))

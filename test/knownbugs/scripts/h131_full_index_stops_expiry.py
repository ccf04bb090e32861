"""After a restart with too low a --memory-limit, a schedule on a field other than expires_at starts no purge.

Its purge would make the records fit again. --control schedules expires_at."""

# Deterministic.
import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, write_all, write_schema

RECORD_COUNT, UNEXPIRED_COUNT, LIFETIME_SECONDS = 2000, 200, 20
FIELD = "expires_at" if "--control" in sys.argv else "ends_at"


def create_put(index: int) -> JSON:
    return {"op": "put", "id": f"m{index}", "fields": {"tags": [f"{index}/{i}".ljust(250, "x") for i in range(64)]}}


def create_patch(index: int, expiry_time: int) -> JSON:
    return {"op": "patch", "id": f"m{index}", "fields": {FIELD: expiry_time + 86400 * (index < UNEXPIRED_COUNT)}}


if __name__ == "__main__":
    schema = write_schema({FIELD: "int64", "tags": "keyword_list"})
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512, init_flags=["--schema", schema]) as cluster:
        write_all(cluster, [create_put(i) for i in range(RECORD_COUNT)], batch_size=50)
        expiry_time = int(time.time()) + LIFETIME_SECONDS
        write_all(cluster, [create_patch(i, expiry_time) for i in range(RECORD_COUNT)])
        status, body = cluster.send_request("PUT", "/v1/expiry", {"field": FIELD, "interval_seconds": 2})
        assert status == 200, body
        for node_index in range(3):
            cluster.stop_node(node_index)
        assert time.time() < expiry_time, "the records expired before the restart"
        cluster.memory_mib = 128
        for node_index in range(3):
            cluster.start_node(node_index)
        has_bug = not cluster.wait_until_ready(LIFETIME_SECONDS + 25)
        report = cluster.get_status()
    warnings = [warning for warning in report["warnings"] if "expiry" in warning]
    print(f"{'BUG' if has_bug else 'OK'}: {report['record_count']} records remain; warnings about expiry: {warnings}")
    exit_with_verdict(has_bug)

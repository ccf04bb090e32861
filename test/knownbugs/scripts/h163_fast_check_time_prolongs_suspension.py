"""A field is confirmed with one fast clock and another node down. Both faults end, and a load suspends the schedule.

It does not resume when the loaded records are deleted, and setting it again is refused. --control changes no clock."""

# Deterministic.
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all, write_schema
from wall_clock import set_clock_offset

RECORD_COUNT = 10
SCHEDULE = {"field": "ends_at", "interval_seconds": 2}


def write_times(cluster: Cluster, prefix: str, record_count: int, lifetime_seconds: int) -> None:
    fields = {"ends_at": int(time.time()) + lifetime_seconds}
    write_all(cluster, [{"op": "put", "id": f"{prefix}{i}", "fields": fields} for i in range(record_count)])


def is_suspended(cluster: Cluster) -> bool:
    return any("suspended" in warning for warning in cluster.get_status()["warnings"])


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--schema", write_schema({"ends_at": "int64"})]) as cluster:
        write_times(cluster, "long", 1, 30 * 86400)
        set_clock_offset(cluster.processes[1].pid, 0 if "--control" in sys.argv else 86400)
        cluster.stop_node(2)
        time.sleep(3)
        status, body = cluster.send_request("PUT", "/v1/expiry", SCHEDULE)
        assert status == 200, body
        set_clock_offset(cluster.processes[1].pid, 0)
        cluster.start_node(2)
        assert cluster.wait_until_ready(), "n2 is not ready after its restart"
        write_times(cluster, "past", RECORD_COUNT, -600)
        assert wait_until(lambda: is_suspended(cluster), 15), "the load did not suspend the schedule"
        write_times(cluster, "short", RECORD_COUNT // 2, 3)
        write_all(cluster, [{"op": "delete", "id": f"past{i}"} for i in range(RECORD_COUNT)])
        has_bug = not wait_until(lambda: cluster.send_request("GET", "/v1/records/short0")[0] == 404, 15)
        status, body = cluster.send_request("PUT", "/v1/expiry", SCHEDULE)
    print(f"{'BUG' if has_bug else 'OK'}: expired records remain: {has_bug}; a repeated set gets HTTP {status}: {body}")
    exit_with_verdict(has_bug)

"""A schedule is set while one clock is 10 s fast and another node is down. Both faults end, and it is set again while
every value is a future time. Most records then expire, and the first due time suspends the schedule.

--control changes no clock."""

import sys
import time

from cluster import BASE_PORT, Cluster
from expiry import FIELD, wait_for_deletion, write_records
from support import exit_with_verdict, write_schema
from wall_clock import set_clock_offset

INTERVAL_SECONDS = 20
SCHEDULE = {"field": FIELD, "interval_seconds": INTERVAL_SECONDS}

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--schema", write_schema({FIELD: "int64"})]) as cluster:
        write_records(cluster, ["live"], 86400)
        set_clock_offset(cluster.processes[1].pid, 0 if "--control" in sys.argv else 10)
        cluster.stop_node(2)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        status, body = cluster.send_request("PUT", "/v1/expiry", SCHEDULE)
        assert status == 200, body
        due_time = body["expiry"]["next_run_at"]
        set_clock_offset(cluster.processes[1].pid, 0)
        cluster.start_node(2)
        assert cluster.wait_until_ready(), "n2 is not ready after its restart"
        write_records(cluster, ["expired1", "expired2"], due_time - 2 - int(time.time()))
        status, body = cluster.send_request("PUT", "/v1/expiry", SCHEDULE)
        assert status == 200, body
        assert time.time() < due_time - 5, "the schedule was set again less than 5 s before its due time"
        is_deleted = wait_for_deletion(cluster, "expired1", due_time + 8 - time.time())
        warnings = [warning for warning in cluster.get_status()["warnings"] if "suspended" in warning]
    has_bug = not is_deleted and bool(warnings)
    print(f"{'BUG' if has_bug else 'OK'}: an expired record is deleted: {is_deleted}; warnings: {warnings}")
    exit_with_verdict(has_bug)

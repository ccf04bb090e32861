"""A field is confirmed with correct clocks. One clock then falls 15 s behind, another node stops, and a check passes.
Times from 8 s before that check are loaded next, and are deleted instead of suspending the schedule.

--control changes no clock."""

import sys
import time

from cluster import BASE_PORT, Cluster
from expiry import add_expiry_field, set_schedule, write_records
from support import exit_with_verdict, wait_until
from wall_clock import set_clock_offset

RECORD_COUNT = 100
SKEW_SECONDS = 15

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        add_expiry_field(cluster)
        write_records(cluster, ["live"], 86400)
        set_schedule(cluster)
        set_clock_offset(cluster.processes[1].pid, 0 if "--control" in sys.argv else -SKEW_SECONDS)
        cluster.stop_node(2)
        time.sleep(SKEW_SECONDS)
        purge_id = cluster.get_status()["expiry"]["last_purge_id"]
        assert wait_until(lambda: cluster.get_status()["expiry"]["last_purge_id"] != purge_id, 15), "no check passed"
        write_records(cluster, [f"past{i}" for i in range(1, RECORD_COUNT)], -8)
        time.sleep(SKEW_SECONDS)
        record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1]["count"]
    has_bug = record_count < RECORD_COUNT
    print(f"{'BUG' if has_bug else 'OK'}: {record_count} of {RECORD_COUNT} records remain")
    exit_with_verdict(has_bug)

"""A schedule is set on an empty field while all clocks are an hour fast. Their correction suspends it, and it does
not resume although the records that are loaded next would pass the check.

--control changes no clock."""

import sys

from cluster import BASE_PORT, Cluster
from expiry import add_expiry_field, set_schedule, wait_for_deletion, write_records
from support import exit_with_verdict
from wall_clock import set_clock_offset

PURGE_TIMEOUT = 15

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        add_expiry_field(cluster)
        set_clock_offset(cluster.processes[0].pid, 0 if "--control" in sys.argv else 3600)
        set_schedule(cluster)
        set_clock_offset(cluster.processes[0].pid, 0)
        write_records(cluster, ["live1", "live2"], 86400)
        write_records(cluster, ["expired"], 2)
        is_deleted = wait_for_deletion(cluster, "expired", PURGE_TIMEOUT)
        warnings = str(cluster.get_status().get("warnings"))
    has_bug = not is_deleted and "expiry is suspended" in warnings
    print(f"{'BUG' if has_bug else 'OK'}: the expired record is deleted: {is_deleted}, warnings: {warnings}")
    exit_with_verdict(has_bug)

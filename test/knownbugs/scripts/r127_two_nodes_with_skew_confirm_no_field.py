"""Both nodes of a cluster run, and one clock is 7 s fast. An expiry field passes several checks. Most records then
expire, and the schedule is suspended.

--control changes no clock."""

import sys
import time

from cluster import BASE_PORT, Cluster
from expiry import add_expiry_field, set_schedule, wait_for_deletion, write_records
from support import exit_with_verdict
from wall_clock import set_clock_offset

LIFETIME_SECONDS = 12

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=2, init_flags=["--replicas", "2"]) as cluster:
        add_expiry_field(cluster)
        write_records(cluster, ["live"], 86400)
        set_clock_offset(cluster.processes[1].pid, 0 if "--control" in sys.argv else 7)
        set_schedule(cluster)
        time.sleep(3)
        print(f"warnings after the first checks: {cluster.get_status()['warnings']}")
        write_records(cluster, ["expired1", "expired2"], LIFETIME_SECONDS)
        is_deleted = wait_for_deletion(cluster, "expired1", LIFETIME_SECONDS + 10)
        warnings = [warning for warning in cluster.get_status()["warnings"] if "suspended" in warning]
    has_bug = not is_deleted and bool(warnings)
    print(f"{'BUG' if has_bug else 'OK'}: an expired record is deleted: {is_deleted}; warnings: {warnings}")
    exit_with_verdict(has_bug)

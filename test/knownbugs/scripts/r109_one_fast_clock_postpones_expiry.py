"""An expiry field passes its first check while one clock is an hour fast and another node is down. Most records then
expire, and no purge deletes them.

--control changes no clock."""

import sys
from pathlib import Path

from cluster import BASE_PORT, Cluster
from expiry import add_expiry_field, set_schedule, wait_for_deletion, write_records
from support import exit_with_verdict
from wall_clock import set_clock_offset

PURGE_TIMEOUT = 15

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        add_expiry_field(cluster)
        write_records(cluster, ["live"], 86400)
        cluster.stop_node(2)
        set_clock_offset(cluster.processes[1].pid, 0 if "--control" in sys.argv else 3600)
        set_schedule(cluster)
        write_records(cluster, ["expired1", "expired2"], 3)
        is_deleted = wait_for_deletion(cluster, "expired1", PURGE_TIMEOUT)
        logs = "".join(path.read_text() for path in Path(cluster.directory).glob("*.log"))
    has_bug = not is_deleted and "scheduled expiry is suspended" in logs
    print(f"{'BUG' if has_bug else 'OK'}: an expired record is deleted within {PURGE_TIMEOUT} s: {is_deleted}")
    exit_with_verdict(has_bug)

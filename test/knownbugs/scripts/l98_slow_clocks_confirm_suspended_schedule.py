"""A suspended schedule that never passed a check deletes every record after slow clocks are corrected.

The schedule is set on an empty cluster, and creation times are loaded afterwards. --control changes no clock."""

# Deterministic.
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from wall_clock import set_clock_offset

RECORD_COUNT = 100
OFFSET_SECONDS = 0 if "--control" in sys.argv else -3600


def is_suspended() -> bool:
    return any("expiry is suspended" in warning for warning in cluster.get_status()["warnings"])


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        assert cluster.send_request("PUT", "/v1/indexes/created_at", {"type": "int64"})[0] == 200
        schedule = {"field": "created_at", "interval_seconds": 2}
        assert wait_until(lambda: cluster.send_request("PUT", "/v1/expiry", schedule)[0] == 200, 30)
        fields = {"created_at": int(time.time()) - 60}
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": fields} for i in range(RECORD_COUNT)])
        assert wait_until(is_suspended, 30), "the schedule is not suspended"
        for offset_seconds in (OFFSET_SECONDS, 0):
            for process in cluster.processes.values():
                set_clock_offset(process.pid, offset_seconds)
            time.sleep(8)
        record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1]["count"]
    has_bug = record_count < RECORD_COUNT
    print(f"{'BUG' if has_bug else 'OK'}: {record_count} of {RECORD_COUNT} records remain")
    exit_with_verdict(has_bug)

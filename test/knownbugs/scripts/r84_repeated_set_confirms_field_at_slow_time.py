"""Setting an unchanged schedule again while all clocks are slow confirms creation times, and deletes their records.

--control does not set the schedule again."""

# Deterministic.
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from wall_clock import set_clock_offset

RECORD_COUNT = 100
INTERVAL_SECONDS = 86400

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        assert cluster.send_request("PUT", "/v1/indexes/created_at", {"type": "int64"})[0] == 200
        schedule = {"field": "created_at", "interval_seconds": INTERVAL_SECONDS}
        assert wait_until(lambda: cluster.send_request("PUT", "/v1/expiry", schedule)[0] == 200, 30)
        fields = {"created_at": int(time.time()) - 60}
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": fields} for i in range(RECORD_COUNT)])
        for process in cluster.processes.values():
            set_clock_offset(process.pid, -3 * INTERVAL_SECONDS)
        time.sleep(3)
        if "--control" not in sys.argv:
            cluster.send_request("PUT", "/v1/expiry", schedule)
        for process in cluster.processes.values():
            set_clock_offset(process.pid, 0)
        time.sleep(5)
        record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1]["count"]
    has_bug = record_count < RECORD_COUNT
    print(f"{'BUG' if has_bug else 'OK'}: {record_count} of {RECORD_COUNT} records remain")
    exit_with_verdict(has_bug)

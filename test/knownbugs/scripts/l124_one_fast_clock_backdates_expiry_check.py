"""With one fast clock and another node down, a check is saved at the fast time. The next one uses the previous due time.

One future value confirms the field, and times from before that check are loaded next. --control changes no clock."""

# Deterministic.
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all, write_schema
from wall_clock import set_clock_offset

RECORD_COUNT = 100

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--schema", write_schema({"event_at": "int64"})]) as cluster:
        write_all(cluster, [{"op": "put", "id": "m0", "fields": {"event_at": int(time.time()) + 86400}}])
        fields = {"event_at": int(time.time()) - 12 * 3600}
        set_clock_offset(cluster.processes[1].pid, 0 if "--control" in sys.argv else 3600)
        cluster.stop_node(2)
        time.sleep(3)
        due_time = (int(time.time()) + 68) // 60 * 60
        schedule = {"field": "event_at", "daily_at": time.strftime("%H:%M", time.gmtime(due_time))}
        status, body = cluster.send_request("PUT", "/v1/expiry", schedule)
        assert status == 200, body
        set_clock_offset(cluster.processes[1].pid, 0)
        cluster.start_node(2)
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": fields} for i in range(1, RECORD_COUNT)])
        assert time.time() < due_time, "the records were loaded after the due time"
        time.sleep(due_time + 4 - time.time())
        record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1]["count"]
    has_bug = record_count < RECORD_COUNT
    print(f"{'BUG' if has_bug else 'OK'}: {record_count} of {RECORD_COUNT} records remain")
    exit_with_verdict(has_bug)

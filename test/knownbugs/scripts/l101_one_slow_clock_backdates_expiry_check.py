"""With one slow clock and another node down, a check is saved at the slow time, so past times pass the next check.

One future value confirms the field, and times from before that check are loaded next. --control changes no clock."""

# Deterministic.
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from wall_clock import set_clock_offset

RECORD_COUNT = 100

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        assert cluster.send_request("PUT", "/v1/indexes/event_at", {"type": "int64"})[0] == 200
        assert wait_until(lambda: all(index["state"] == "ready" for index in cluster.get_status()["indexes"]), 60)
        write_all(cluster, [{"op": "put", "id": "m0", "fields": {"event_at": int(time.time()) + 86400}}])
        fields = {"event_at": int(time.time()) - 600}
        set_clock_offset(cluster.processes[1].pid, 0 if "--control" in sys.argv else -3600)
        cluster.stop_node(2)
        time.sleep(5)
        status, body = cluster.send_request("PUT", "/v1/expiry", {"field": "event_at", "interval_seconds": 2})
        assert status == 200, body
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": fields} for i in range(1, RECORD_COUNT)])
        cluster.start_node(2)
        assert cluster.wait_until_ready(), "n2 is not ready after its restart"
        time.sleep(8)
        record_count = cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1]["count"]
    has_bug = record_count < RECORD_COUNT
    print(f"{'BUG' if has_bug else 'OK'}: {record_count} of {RECORD_COUNT} records remain")
    exit_with_verdict(has_bug)

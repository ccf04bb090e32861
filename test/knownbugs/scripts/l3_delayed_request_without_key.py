"""The network delays a SetExpiry without an Idempotency-Key, which then undoes a later, acknowledged ClearExpiry.

--control delays nothing."""

import subprocess
import sys
import threading

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        verdict = "accept" if "--control" in sys.argv else "drop"
        rule = f"type filter hook input priority 0; tcp dport {BASE_PORT} ip length > 100 {verdict};"
        subprocess.run(["nft", f"table inet delay {{ chain input {{ {rule} }}; }}"], check=True)
        request = ("PUT", "/v1/expiry", {"field": "expires_at", "daily_at": "03:00"})
        sender = threading.Thread(target=cluster.send_request, args=request, daemon=True)
        sender.start()
        sender.join(timeout=2)  # The caller gives up, and the connection stays open, as behind a proxy.
        assert wait_until(lambda: cluster.send_request("DELETE", "/v1/expiry", index=1)[0] == 200, 60)
        subprocess.run(["nft", "delete table inet delay"], check=True)
        schedule = wait_until(lambda: cluster.get_status(1).get("expiry"), 15)
    print(f"{'BUG' if schedule else 'OK'}: after it was cleared, the schedule is {schedule}")
    exit_with_verdict(bool(schedule))

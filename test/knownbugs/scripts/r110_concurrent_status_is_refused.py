"""With many shards and a paused node, concurrent status requests wait 2 s for memory and get OVERLOADED.

--control pauses no node."""

# The requests must arrive within about 2 s.

import signal
import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

SHARD_COUNT, CLIENT_COUNT = 128, 150

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", str(SHARD_COUNT), "--dimensions", "4"]) as cluster:
        if "--control" not in sys.argv:
            cluster.processes[2].send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            responses = list(executor.map(cluster.get_status, [0] * CLIENT_COUNT))
    errors = [body["error"] for body in responses if body.get("error", {}).get("code") == "OVERLOADED"]
    print(f"{'BUG' if errors else 'OK'}: {len(errors)} of {CLIENT_COUNT} requests were refused", *errors[:1])
    exit_with_verdict(bool(errors))

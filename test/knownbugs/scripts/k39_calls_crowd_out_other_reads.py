"""While one client has 10,000 gRPC counts in progress on a 128 MiB node, another's single count gets OVERLOADED.

--control has 40 in progress."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from grpc_calls import send_calls
from support import exit_with_verdict

CONNECTION_COUNT, CALL_COUNT, LOAD_SECONDS = 40, 1 if "--control" in sys.argv else 250, 5

if __name__ == "__main__":
    statuses = []
    with Cluster(sys.argv[1], BASE_PORT) as cluster, ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        deadline = time.time() + LOAD_SECONDS
        for _ in range(CONNECTION_COUNT):
            executor.submit(send_calls, "Count", b"", CALL_COUNT, deadline)
        while time.time() < deadline:
            statuses.append(cluster.send_request("POST", "/v1/count", {}, timeout=5)[0])
            time.sleep(0.005)
    refusal_count = statuses.count(429)
    print(f"{'BUG' if refusal_count else 'OK'}: {refusal_count} of {len(statuses)} single counts got OVERLOADED")
    exit_with_verdict(refusal_count)

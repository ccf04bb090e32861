"""Concurrent calls of verify at three 128 MiB nodes, each with 1,024 replicas, fail or time out.

--control sends all calls to one node."""

# Whether the collector keeps up depends on the speed of the machine.
# Needs idle cores.

import sys
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

RECORD_COUNT, CALL_COUNT, TIMEOUT_SECONDS = 5000, 6, 60

if __name__ == "__main__":
    endpoint_count = 1 if "--control" in sys.argv else 3
    init_flags = ["--shards", "1024", "--dimensions", "4"]
    # The setup has more memory, so that it succeeds on a busy machine.
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512, init_flags=init_flags) as cluster:
        write_all(cluster, [{"op": "put", "id": f"r{i}"} for i in range(RECORD_COUNT)], batch_size=1000)
        for index in range(cluster.node_count):
            cluster.stop_node(index, 9)
        cluster.memory_mib = 128
        for index in range(cluster.node_count):
            cluster.start_node(index)
        assert cluster.wait_until_ready(300), "the nodes are not ready 300 s after their restart"
        with ThreadPoolExecutor(CALL_COUNT) as executor:
            calls = [
                executor.submit(cluster.send_request, "POST", "/v1/verify", {}, i % endpoint_count, TIMEOUT_SECONDS)
                for i in range(CALL_COUNT)
            ]
            while not all(call.done() for call in calls):
                cluster.send_request("PUT", "/v1/records/r0", {})
        errors = [response["error"] for status, response in (call.result() for call in calls) if status != 200]
    print(f"{'BUG' if errors else 'OK'}: {len(errors)} of {CALL_COUNT} calls failed", *errors[:1])
    exit_with_verdict(bool(errors))

"""One call of verify at each of 20 healthy nodes fails, because the calls evict each other's snapshots.

--control sends the same number of calls to 8 nodes, which is the number of snapshots that a replica keeps."""

# The attempts must overlap, which depends on the speed of the machine.

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

NODE_COUNT, CONTROL_ENDPOINT_COUNT, SHARD_COUNT, RECORD_COUNT, TIMEOUT_SECONDS = 20, 8, 128, 2000, 45

if __name__ == "__main__":
    endpoint_count = CONTROL_ENDPOINT_COUNT if "--control" in sys.argv else NODE_COUNT
    init_flags = ["--shards", str(SHARD_COUNT), "--dimensions", "4"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=NODE_COUNT, memory_mib=512, init_flags=init_flags) as cluster:
        write_all(cluster, [{"op": "put", "id": f"r{i}"} for i in range(RECORD_COUNT)])
        time.sleep(3)
        with ThreadPoolExecutor(NODE_COUNT) as executor:
            calls = [
                executor.submit(cluster.send_request, "POST", "/v1/verify", {}, i % endpoint_count, TIMEOUT_SECONDS)
                for i in range(NODE_COUNT)
            ]
        errors = [response["error"] for status, response in (call.result() for call in calls) if status != 200]
    evictions = [error for error in errors if "has no snapshot for checksum" in error["message"]]
    assert evictions or not errors, f"verify failed for another reason: {errors[0]}"
    print(f"{'BUG' if evictions else 'OK'}: {len(evictions)} of {NODE_COUNT} calls lost a snapshot", *evictions[:1])
    exit_with_verdict(bool(evictions))

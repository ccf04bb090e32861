"""50,000 concurrent gRPC gets, 250 on each connection, take a full 128 MiB node above --memory-limit.

--control sends 2 on each connection."""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from cluster import BASE_PORT, Cluster
from grpc_calls import send_calls
from support import exit_with_verdict, write_all

CONNECTION_COUNT, CALL_COUNT = 200, 2 if "--control" in sys.argv else 250
GET_MESSAGE = b"\x0a\x02m1"

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        embeddings = ([value - 127 for value in random.randbytes(64)] for _ in range(85_000))
        write_all(cluster, [{"op": "put", "id": f"m{i}", "embedding": values} for i, values in enumerate(embeddings)])
        send_gets = partial(send_calls, "Get", GET_MESSAGE, CALL_COUNT)
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            total_count = sum(executor.map(send_gets, [time.time() + 10] * CONNECTION_COUNT))
        peak_mib = cluster.get_peak_mib(0)
    assert total_count, "no get had a response"
    has_bug = peak_mib > cluster.memory_mib
    print(f"{'BUG' if has_bug else 'OK'}: VmHWM is {peak_mib:.0f} MiB after {total_count} gets")
    exit_with_verdict(has_bug)

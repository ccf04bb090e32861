"""While three nodes join three others, the p99 of writes more than doubles.

--control adds no node."""
# Needs idle cores.

import random
import sys

from cluster import BASE_PORT, Cluster
from load import DIMENSIONS, LoadSender, Stream, list_ids
from support import IS_CONTROL, report_verdict, write_all

RECORD_COUNT, BATCHES_PER_SECOND, BATCH_SIZE, LOAD_SECONDS, MAX_FACTOR = 100_000, 200, 20, 10, 2

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512, init_flags=["--shards", "12"]) as cluster:
        sender, ids = LoadSender(cluster, [0, 1, 2]), list_ids(RECORD_COUNT)
        write_all(cluster, [{"op": "put", "id": i, "embedding": list(random.randbytes(DIMENSIONS))} for i in ids])
        streams = [Stream("put", BATCHES_PER_SECOND, ids, BATCH_SIZE)]
        sender.run_streams(streams, 5)  # The indexes catch up.
        before_ms = sender.run_streams(streams, LOAD_SECONDS)[0].compute_latency_ms(0.99)
        for index in [] if IS_CONTROL else [3, 4, 5]:
            cluster.start_node(index)
        during_ms = sender.run_streams(streams, LOAD_SECONDS)[0].compute_latency_ms(0.99)
    report_verdict(during_ms > MAX_FACTOR * before_ms, f"the p99 of writes went from {before_ms} to {during_ms} ms")

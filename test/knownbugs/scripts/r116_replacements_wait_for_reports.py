"""In a nearly full shard, each batch that deletes as many records as it then creates takes 100 ms.

--control fills the shard to 50%."""

# The verdict compares two latencies on the same cluster.

import statistics
import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, write_all

BATCH_COUNT, CREATE_COUNT, MIN_DELAYED_MS, MIN_RATIO = 20, 25, 90, 3
FREE_RECORD_COUNT = 20


def measure_median_ms(first_id: int) -> float:
    durations = []
    for start_id in range(first_id, first_id + BATCH_COUNT * CREATE_COUNT, CREATE_COUNT):
        ids = range(start_id, start_id + CREATE_COUNT)
        operations: list[JSON] = [{"op": "delete", "id": f"r{i}"} for i in ids]
        operations += [{"op": "put", "id": f"r{i + CREATE_COUNT}"} for i in ids]
        start = time.monotonic()
        write_all(cluster, operations, batch_size=len(operations))
        durations.append(1000 * (time.monotonic() - start))
    return statistics.median(durations)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1", "--dimensions", "2048"]) as cluster:
        time.sleep(3)
        capacity = min(int(node["record_capacity"]) for node in cluster.get_status()["nodes"])
        record_count = capacity // 2 if "--control" in sys.argv else capacity - FREE_RECORD_COUNT
        empty_ms = measure_median_ms(0)
        write_all(cluster, [{"op": "put", "id": f"s{i}"} for i in range(record_count - CREATE_COUNT)])
        time.sleep(2)
        filled_ms = measure_median_ms(BATCH_COUNT * CREATE_COUNT)
    has_bug = filled_ms >= max(MIN_DELAYED_MS, MIN_RATIO * empty_ms)
    print(
        f"{'BUG' if has_bug else 'OK'}: the median batch took {filled_ms:.0f} ms with {record_count} of {capacity} "
        f"records, and {empty_ms:.0f} ms with {CREATE_COUNT}"
    )
    exit_with_verdict(has_bug)

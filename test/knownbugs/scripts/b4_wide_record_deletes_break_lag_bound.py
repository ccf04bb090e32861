"""Admission gives every delete the same weight, so deletes of records with many lists stay unindexed beyond the lag
bound.

--control saturates the index with puts of such records instead, which admission weighs by their lists."""

import collections
import concurrent.futures
import os
import random
import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, wait_until, write_all, write_schema

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
RECORD_COUNT = int(os.environ.get("RECORD_COUNT", 9000))
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 16))
BATCH_SIZE = int(os.environ.get("BATCH_SIZE", 60))
LIST_COUNT = 63


def run_scenario() -> tuple[bool, str]:
    os.environ.setdefault("GOMAXPROCS", "4")
    schema = write_schema({"price": "int64", **{f"l{i}": "keyword_list" for i in range(63)}})
    with Cluster(
        BINARY, BASE_PORT, 1, memory_mib=2048, init_flags=["--schema", schema, "--replicas", "1", "--shards", "24"]
    ) as cluster:
        keywords = [f"{i:x}" for i in range(4000)]
        lists = [random.sample(keywords, 64) for _ in range(3000)]
        start = time.time()

        def new_put(i: int) -> JSON:
            return {
                "op": "put",
                "id": f"m{i}",
                "fields": {f"l{j}": random.choice(lists) for j in range(LIST_COUNT)},
            }

        write_all(cluster, [new_put(i) for i in range(RECORD_COUNT)], batch_size=25)

        def count_records() -> int | None:
            return cluster.send_request("POST", "/v1/count", {"consistency": "strong"})[1].get("count")

        assert wait_until(lambda: count_records() == RECORD_COUNT, 60), "the records are not indexed"
        print(f"loaded in {time.time() - start:.0f} s")
        time.sleep(3)

        def get_cpu_seconds() -> float:
            return float(cluster.get_status()["nodes"][0]["cpu_seconds"])

        start, cpu_seconds = time.time(), get_cpu_seconds()
        statuses, states, max_lag_ms = collections.Counter[int](), set[str](), 0
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            operations = (
                [new_put(i) for i in range(1920)]
                if IS_CONTROL
                else [{"op": "delete", "id": f"m{i}"} for i in range(RECORD_COUNT)]
            )
            calls = [
                pool.submit(write_all, cluster, operations[first : first + BATCH_SIZE])
                for first in range(0, len(operations), BATCH_SIZE)
            ]
            while time.time() < start + 90:
                is_done = all(call.done() for call in calls)
                replicas = [replica for shard in cluster.get_status()["shards"] for replica in shard["replicas"]]
                lag_ms = max(replica["index_lag_ms"] for replica in replicas)
                max_lag_ms, states = max(max_lag_ms, lag_ms), states | {replica["state"] for replica in replicas}
                statuses[cluster.send_request("POST", "/v1/query", {"filter": {"price": 1}})[0]] += 1
                if is_done and lag_ms < 100:
                    break
                time.sleep(0.1)
        assert count_records() == RECORD_COUNT * IS_CONTROL, "the changes are not indexed after 90 s"
        return max_lag_ms > 5000, (
            f"{len(operations)} {operations[0]['op']}s of records with {LIST_COUNT} lists took "
            f"{time.time() - start:.1f} s and {get_cpu_seconds() - cpu_seconds:.1f} s of CPU time; "
            f"highest index lag {max_lag_ms} ms (bound 5000), replica states {sorted(states)}, statuses of bounded "
            f"queries {dict(statuses)}"
        )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

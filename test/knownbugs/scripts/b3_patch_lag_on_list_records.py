"""Price patches of records that have keyword lists exceed the lag bound on every replica.

Usage: python3 b3_patch_lag_on_list_records.py LAGBOUND_BINARY [--control]
--control makes the same price changes with puts, which also carry the unchanged lists.
"""

import json
import os
import random
import sys
import tempfile
import time

from cluster import BASE_PORT, JSON, Cluster
from lag import encode_batch, measure_lag, send_batches
from support import exit_with_verdict

RECORD_COUNT, WRITER_COUNT = 6000, 6
LIST_COUNT, LIST_LENGTH = int(os.environ.get("LIST_COUNT", 16)), int(os.environ.get("LIST_LENGTH", 64))


def main() -> int:
    os.environ.setdefault("GOMAXPROCS", "4")  # Each node behaves as on a 4-core machine.
    list_names, keywords = [f"tags{i}" for i in range(LIST_COUNT)], [f"{i:x}" for i in range(60000)]
    lists = [{name: random.sample(keywords, LIST_LENGTH) for name in list_names} for _ in range(RECORD_COUNT)]

    def new_operation(kind: str, number: int) -> JSON:
        return {
            "op": kind,
            "id": f"m{number}",
            "fields": {"price": random.randrange(99999)} | (lists[number] if kind == "put" else {}),
        }

    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema:
        json.dump({"fields": {"price": "int64"} | dict.fromkeys(list_names, "keyword_list")}, schema)
        schema.flush()
        with Cluster(sys.argv[1], BASE_PORT, memory_mib=512, init_flags=["--schema", schema.name]) as cluster:
            for start in range(0, RECORD_COUNT, 200):
                assert not cluster.write_operations(
                    [new_operation("put", number) for number in range(start, start + 200)]
                )
            kind, batch_size = ("put", 200) if "--control" in sys.argv else ("patch", 1000)
            bodies = [
                encode_batch([new_operation(kind, number) for number in random.sample(range(RECORD_COUNT), batch_size)])
                for _ in range(50)
            ]
            assert cluster.send_request("POST", "/v1/count", {})[1].get("count") == RECORD_COUNT
            time.sleep(3)
            return measure_lag(cluster, lambda: send_batches(cluster, lambda: random.choice(bodies), 8, WRITER_COUNT))


if __name__ == "__main__":
    exit_with_verdict(main())

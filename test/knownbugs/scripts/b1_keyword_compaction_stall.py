"""An 8% purge starts a keyword compaction that stops every index builder, and exceeds --memory-limit.

Usage: python3 b1_keyword_compaction_stall.py LAGBOUND_BINARY [--control]
Listings with a unique sku are loaded. A list of countries is then added to each, and 8% are purged.
--control writes the same lists with the listings, so the countries are not the newest keywords.
"""

import json
import os
import random
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import BASE_PORT, JSON, Cluster
from lag import measure_lag
from support import exit_with_verdict

MEMORY_MIB, RECORD_COUNT = (
    int(os.environ.get("MEMORY_MIB", 256)),
    int(os.environ.get("RECORD_COUNT", 170000)),
)
COUNTRY_LISTS = [random.sample([f"c{i}" for i in range(50)], 36) for _ in range(500)]
EMBEDDING_PARTS = [[value - 127 for value in random.randbytes(16)] for _ in range(4096)]


def get_peaks(cluster: Cluster) -> list[int]:
    return [round(cluster.get_peak_mib(index)) for index in range(3)]


def new_put(number: int) -> JSON:
    fields = {"sku": f"sku{number}", "price": random.randrange(99999), "expires_at": 1 + number % 100}
    if "--control" in sys.argv:
        fields["ships_to"] = random.choice(COUNTRY_LISTS)
    embedding = EMBEDDING_PARTS[number % 64] * 2 + random.choice(EMBEDDING_PARTS) + random.choice(EMBEDDING_PARTS)
    return {"op": "put", "id": f"m{number}", "fields": fields, "embedding": embedding}


def write_all_records(cluster: Cluster, new_operation: Callable[[int], JSON]) -> None:
    def write_batch(start: int) -> None:
        errors = cluster.write_operations(
            [new_operation(number) for number in range(start, start + 1000)], index=start % 3
        )
        assert not errors, errors[0]

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(write_batch, range(0, RECORD_COUNT, 1000)))


def run_purge(cluster: Cluster) -> Any:
    purge_id = cluster.send_request("POST", "/v1/purges", {"filter": {"expires_at": {"lte": 8}}})[1]["purge_id"]
    deadline = time.monotonic() + 90
    while (purge := cluster.send_request("GET", f"/v1/purges/{purge_id}")[1]).get(
        "state"
    ) != "done" and time.monotonic() < deadline:
        time.sleep(0.5)
    time.sleep(10)
    return purge


def main() -> int:
    os.environ.setdefault("GOMAXPROCS", "8")
    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema:
        json.dump(
            {"fields": {"sku": "keyword", "price": "int64", "expires_at": "int64", "ships_to": "keyword_list"}}, schema
        )
        schema.flush()
        with Cluster(sys.argv[1], BASE_PORT, memory_mib=MEMORY_MIB, init_flags=["--schema", schema.name]) as cluster:
            write_all_records(cluster, new_put)
            if "--control" not in sys.argv:
                write_all_records(
                    cluster,
                    lambda number: {
                        "op": "patch",
                        "id": f"m{number}",
                        "fields": {"ships_to": random.choice(COUNTRY_LISTS)},
                    },
                )
            time.sleep(5)
            assert cluster.send_request("POST", "/v1/count", {})[1].get("count") == RECORD_COUNT
            status = cluster.get_status()
            print(
                f"before the purge: {RECORD_COUNT} records, capacity {status['nodes'][0]['record_capacity']}, "
                f"VmHWM {get_peaks(cluster)} MiB, warnings {status['warnings']}"
            )
            is_late = measure_lag(cluster, lambda: run_purge(cluster), existing_id="m99")
            if (peak_mib := max(get_peaks(cluster))) > MEMORY_MIB:
                print(f"BUG: VmHWM is {peak_mib} MiB, limit {MEMORY_MIB} MiB")
            return int(is_late or peak_mib > MEMORY_MIB)


if __name__ == "__main__":
    exit_with_verdict(main())

"""Price patches during a backfill that waits for memory overfill the index of every replica.

Usage: python3 b6_backfill_overfills_index.py LAGBOUND_BINARY [--control]
An import runs beside `index add`, and takes the memory that the backfill needs, which then waits as documented.
Every record is then repriced. --control omits the price patches.
"""

import collections
import json
import random
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

RECORD_COUNT, OBSERVATION_SECONDS, MAX_ATTEMPTS = 30000, 30, 4


def run_attempt(cluster: Cluster) -> int | None:
    """Returns the exit status, or None if the backfill finished before the import took its memory."""
    starts = range(0, RECORD_COUNT, 1000)
    assert cluster.send_request("DELETE", "/v1/indexes/url")[0] == 200
    for start in starts:
        assert not cluster.write_operations(
            [
                {
                    "op": "put",
                    "id": f"m{number}",
                    "embedding": [value - 127.5 for value in random.randbytes(64)],
                    "fields": {"price": number, "url": random.randbytes(128).hex()},
                }
                for number in range(start, start + 1000)
            ]
        )
    assert cluster.send_request("POST", "/v1/count", {})[1].get("count") == RECORD_COUNT
    imported = [
        [
            {"op": "put", "id": f"new{number}", "fields": {"price": number, "title": random.randbytes(128).hex()}}
            for number in range(start, start + 1000)
        ]
        for start in starts
    ]
    status, response = cluster.send_request("PUT", "/v1/indexes/url", {"type": "keyword"})
    assert status == 200, response
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda i: cluster.write_operations(imported[i], index=i % 3, timeout=3), range(len(imported))))
    time.sleep(3)
    waiting_count = sum("backfill" in warning for warning in cluster.get_status()["warnings"])
    print(f"the backfill waits on {waiting_count} of 3 nodes; indexes: {cluster.get_status()['indexes']}")
    if waiting_count < 3:
        return None
    assert cluster.send_request("POST", "/v1/query", {"limit": 1})[0] == 200
    if "--control" not in sys.argv:
        for start in starts:
            cluster.write_operations(
                [
                    {"op": "patch", "id": f"m{number}", "fields": {"price": number + 1}}
                    for number in range(start, start + 1000)
                ],
                timeout=1,
            )
    time.sleep(OBSERVATION_SECONDS)
    requests: tuple[tuple[str, object], ...] = (
        ("/v1/query", {"filter": {"price": {"lt": 100}}}),
        ("/v1/count", {}),
        ("/v1/search", {"like_id": "m1"}),
    )
    results = [cluster.send_request("POST", path, body, index=i) for i, (path, body) in enumerate(requests)]
    failures = [response["error"] for status, response in results if status != 200]
    if not failures and "--control" not in sys.argv:
        return None
    states = collections.Counter(
        replica["state"] for shard in cluster.get_status()["shards"] for replica in shard["replicas"]
    )
    print(
        f"{'BUG' if failures else 'OK'}: {OBSERVATION_SECONDS} s after the last write, {len(failures)} of 3 index "
        f"requests fail "
        f"{failures[:1]}; replicas: {dict(states)}"
    )
    return int(bool(failures))


def main() -> int:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema:
        json.dump({"fields": {"price": "int64", "url": "keyword", "title": "keyword"}}, schema)
        schema.flush()
        for _ in range(MAX_ATTEMPTS):
            with Cluster(sys.argv[1], BASE_PORT, init_flags=["--schema", schema.name]) as cluster:
                if (exit_status := run_attempt(cluster)) is not None:
                    return exit_status
    print(f"OK: in {MAX_ATTEMPTS} attempts the backfill finished, or the index requests succeeded")
    return 0


if __name__ == "__main__":
    exit_with_verdict(main())

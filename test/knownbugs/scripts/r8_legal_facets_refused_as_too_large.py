"""Facets within every documented limit are refused with HTTP 413, although their response has about 1 MB.

Usage: python3 r8_legal_facets_refused_as_too_large.py LAGBOUND_BINARY [--control]
--control uses 3 nodes instead of 6, so that one node answers for all shards.
"""
# Deterministic.

import json
import random
import sys
import tempfile

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

RECORD_COUNT, BATCH_SIZE, FIELDS, KEYWORD_BYTES = 16000, 100, ["a", "b", "c", "d"], 250


def run_scenario(cluster: Cluster) -> int:
    generator = random.Random(1)
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        errors = cluster.write_operations(
            [
                {
                    "op": "put",
                    "id": f"m{number}",
                    "fields": {field: str(generator.randrange(20000)).ljust(KEYWORD_BYTES, "x") for field in FIELDS},
                }
                for number in range(start, start + BATCH_SIZE)
            ]
        )
        assert not errors, errors[0]
    refusal_count = 0
    for index in range(cluster.node_count):
        status, body = cluster.send_request(
            "POST", "/v1/facets", {"facets": {field: {"limit": 1000} for field in FIELDS}}, index
        )
        print(f"n{index}: {status}", body.get("error") or f"{len(json.dumps(body))} bytes")
        assert status in (200, 413), body
        refusal_count += status == 413
    has_bug = bool(refusal_count)
    print(
        "BUG:" if has_bug else "OK:",
        f"{refusal_count} of {cluster.node_count} nodes refused 4 facets with a limit of 1000 over {RECORD_COUNT} "
        f"records with HTTP 413",
    )
    return int(has_bug)


if __name__ == "__main__":
    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema:
        json.dump({"fields": dict.fromkeys(FIELDS, "keyword")}, schema)
        schema.flush()
        with Cluster(
            sys.argv[1], BASE_PORT, node_count=3 if "--control" in sys.argv else 6, init_flags=["--schema", schema.name]
        ) as started:
            exit_with_verdict(run_scenario(started))

"""The backup of a cluster with free capacity cannot be restored into an identical cluster.

Usage: python3 h5_restore_into_identical_cluster.py LAGBOUND_BINARY [--control]
The control run sends the same backup's records through the restore calls in batches of 20.
"""

import json
import os
import random
import subprocess
import sys
import tempfile
import time
from typing import Any

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict

RECORD_COUNT, BATCH_SIZE, DIMENSIONS = int(os.environ.get("RECORD_COUNT", 46_000)), 100, 64
# The schema of examples/results-page.
FIELDS = {
    "seller": "keyword",
    "category": "keyword",
    "price": "int64",
    "expires_at": "int64",
    "sizes": "keyword_list",
    "colors": "keyword_list",
    "ships_to": "keyword_list",
}
COLORS, COUNTRIES = ["black", "white", "brown", "red", "blue"], ["DE", "FR", "IT", "NL", "PL", "US"]


def write_listings(cluster: Cluster) -> None:
    generator = random.Random(0)
    for start in range(0, RECORD_COUNT, BATCH_SIZE):
        operations = [
            {
                "op": "put",
                "id": f"m{index}",
                "embedding": [value - 128 for value in generator.randbytes(DIMENSIONS)],
                "fields": {
                    "seller": f"s{generator.randrange(20_000)}",
                    "category": f"c{index % 9}",
                    "price": index,
                    "sizes": [str(size) for size in generator.sample(range(36, 46), 3)],
                    "colors": generator.sample(COLORS, 2),
                    "ships_to": generator.sample(COUNTRIES, 3),
                },
            }
            for index in range(start, start + BATCH_SIZE)
        ]
        errors = cluster.write_operations(operations)
        assert not errors, f"the source cluster refused a write: {errors[0]}"


def run_command(cluster: Cluster, *arguments: str) -> int:
    process = subprocess.run(
        [cluster.binary, *arguments, "--endpoints", cluster.get_address(0, 1)], text=True, capture_output=True
    )
    print((process.stderr + process.stdout).splitlines()[-1])
    return process.returncode


def call_api(cluster: Cluster, path: str, body: Any) -> JSON:
    deadline = time.time() + 30
    while True:
        status, response = cluster.send_request("POST", path, body)
        if status == 200:
            return response
        assert status in (0, 429, 503, 504) and time.time() < deadline, f"{path} failed: {response}"
        time.sleep(0.1)


def read_snapshot_records(cluster: Cluster) -> Any:
    records, request = [], {"first_hash": 0}
    while True:
        page = call_api(cluster, "/v1/backup/read", request)
        records += page["records"]
        if page.get("next_cursor"):
            request = {"cursor": page["next_cursor"]}
        elif int(page["last_hash"]) == 2**64 - 1:
            return records
        else:
            request = {"first_hash": int(page["last_hash"]) + 1}


def restore_in_small_batches(cluster: Cluster, records: list[JSON]) -> None:
    max_version = max(record["version"] for record in records)
    call_api(
        cluster,
        "/v1/restore/begin",
        {"backup_id": "control", "schema": cluster.get_status()["schema"], "max_version": max_version},
    )
    for start in range(0, len(records), 20):
        call_api(cluster, "/v1/restore/records", {"backup_id": "control", "records": records[start : start + 20]})
    call_api(cluster, "/v1/restore/finish", {"backup_id": "control", "record_count": len(records)})


def describe_usage(cluster: Cluster) -> str:
    time.sleep(2)
    node = cluster.get_status()["nodes"][0]
    return f"{node['record_count']} records, {100 * node['record_count'] // node['record_capacity']}% of its capacity"


def run_scenario(binary: str, is_control: bool, directory: str) -> int:
    base_port = BASE_PORT
    with open(f"{directory}/schema.json", "w") as schema_file:
        json.dump({"fields": FIELDS}, schema_file)
    init_flags = ["--schema", f"{directory}/schema.json"]
    with Cluster(binary, base_port, 3, 128, init_flags) as source:
        write_listings(source)
        source_usage = describe_usage(source)
        assert run_command(source, "backup", f"{directory}/backup") == 0, "backup failed"
        records = read_snapshot_records(source) if is_control else []
    with Cluster(binary, base_port + 50, 3, 128, init_flags) as target:
        if is_control:
            restore_in_small_batches(target, records)
        is_restored = is_control or any(run_command(target, "restore", f"{directory}/backup") == 0 for _ in range(3))
        target_usage = describe_usage(target)
        write_status, _ = target.send_request("DELETE", "/v1/records/m0")
    has_bug = not is_restored
    print(
        "BUG:" if has_bug else "OK:",
        f"the source held {source_usage}; the restore {'finished' if is_restored else 'failed 3 times'} "
        f"with {target_usage}; a delete then gets HTTP {write_status}",
    )
    return int(has_bug)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        exit_with_verdict(run_scenario(sys.argv[1], "--control" in sys.argv, temporary_directory))

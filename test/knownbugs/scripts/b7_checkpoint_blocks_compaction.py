"""Writes are admitted into memory that only a compaction frees, while a checkpoint blocks the compaction.

Usage: python3 b7_checkpoint_blocks_compaction.py LAGBOUND_BINARY [--control]
The nodes are filled with unique urls, and strace then delays every sync. When an index checkpoint begins, the
index on url is dropped, and patches add lists of tags. --control drops the index before the checkpoint.
"""

import collections
import contextlib
import glob
import itertools
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

SYNC_DELAY_MS = int(os.environ.get("SYNC_DELAY_MS", 100))
TAG_LISTS = [random.sample([f"t{i}" for i in range(2000)], 64) for _ in range(1000)]


def new_embedding() -> Any:
    return [value - 128 or 1 for value in random.randbytes(64)]


def main() -> int:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema:
        json.dump({"fields": {"price": "int64", "url": "keyword", "tags": "keyword_list"}}, schema)
        schema.flush()
        with Cluster(sys.argv[1], BASE_PORT, init_flags=["--schema", schema.name]) as cluster:
            for record_count in itertools.count(0, 1000):
                if errors := cluster.write_operations(
                    [
                        {
                            "op": "put",
                            "id": f"m{record_count + i}",
                            "embedding": new_embedding(),
                            "fields": {"price": i, "url": random.randbytes(128).hex()},
                        }
                        for i in range(1000)
                    ]
                ):
                    assert errors[0]["code"] == "CAPACITY_EXCEEDED", errors[0]
                    break
            batches = [
                [{"op": "patch", "id": f"m{start + i}", "fields": {"tags": tags}} for i, tags in enumerate(TAG_LISTS)]
                for start in range(0, 12000, 1000)
            ]
            for process in cluster.processes.values():  # Each tracer exits with its node.
                subprocess.Popen(
                    [
                        "strace",
                        "-fqq",
                        "-o",
                        os.devnull,
                        "-p",
                        str(process.pid),
                        "-e",
                        "trace=fsync,fdatasync,sync_file_range",
                        "-e",
                        f"inject=fsync,fdatasync,sync_file_range:delay_enter={SYNC_DELAY_MS * 1000}",
                    ],
                    stderr=subprocess.DEVNULL,
                )
            if "--control" in sys.argv:
                assert cluster.send_request("DELETE", "/v1/indexes/url")[0] == 200
            time.sleep(8)

            def is_writing_checkpoint(index: int) -> bool:
                path = f"{cluster.directory}/n{index}/current/checkpoint"
                with contextlib.suppress(OSError):
                    return max(map(os.path.getmtime, glob.glob(path + "-segments/*"))) > os.path.getmtime(path)
                return False

            def edit_embeddings(index: int) -> None:
                while not is_triggered.is_set():
                    cluster.write_operations(
                        [
                            {"op": "patch", "id": f"m{number}", "embedding": new_embedding()}
                            for number in random.sample(range(record_count), 1000)
                        ],
                        index=index,
                        timeout=1,
                    )

            is_triggered, statuses, failed_seconds, last_error = (
                threading.Event(),
                collections.Counter[int](),
                0.0,
                None,
            )
            with ThreadPoolExecutor(9) as pool:
                pool.map(edit_embeddings, range(3))
                deadline = time.monotonic() + 45
                while not all(map(is_writing_checkpoint, range(3))) and time.monotonic() < deadline:
                    time.sleep(0.02)
                is_triggered.set()
                assert time.monotonic() < deadline, "the nodes' checkpoints did not overlap within 45 s"
                assert cluster.send_request("DELETE", "/v1/indexes/url")[0] == 200
                results = pool.map(lambda batch: cluster.write_operations(batch, timeout=15), batches)
                deadline = time.monotonic() + 20
                while (start_time := time.monotonic()) < deadline:
                    status, response = cluster.send_request("POST", "/v1/query", {"limit": 1})
                    statuses[status] += 1
                    if status == 503:
                        failed_seconds, last_error = (
                            failed_seconds + time.monotonic() - start_time,
                            response["error"]["message"],
                        )
                    time.sleep(0.1)
                codes = collections.Counter(error["code"] for errors in results for error in errors)
            exhaustion_counts = [
                open(f"{cluster.directory}/n{i}.log").read().count("the index is out of memory") for i in range(3)
            ]
            print(
                f"{'BUG' if any(exhaustion_counts) else 'OK'}: the nodes' indexes ran out of memory "
                f"{exhaustion_counts} times; "
                f"queries {dict(statuses)} failed for {failed_seconds:.0f} s ({last_error}); patches that failed: "
                f"{dict(codes)}"
            )
            return int(any(exhaustion_counts))


if __name__ == "__main__":
    exit_with_verdict(main())

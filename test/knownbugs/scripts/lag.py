"""Sends a write load, and measures the index lag as a client sees it."""

import collections
import contextlib
import itertools
import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import JSON, Cluster

LAG_BOUND = 5


def encode_batch(operations: list[JSON]) -> bytes:
    return json.dumps({"operations": operations}, separators=(",", ":")).encode()


def send_batches(
    cluster: Cluster, get_body: Callable[[], object], duration: float, writer_count: int
) -> dict[str, int]:
    """Sends bodies from writer_count clients that obey retry_after_ms. Returns the count of each result code."""
    codes: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + duration

    def run_writer(index: int) -> None:
        while time.monotonic() < deadline and (body := get_body()):
            _, response = cluster.send_request("POST", "/v1/write", body, index=index % 3)
            errors = [result.get("error", {}) for result in response.get("results", [response])]
            codes.update(error.get("code", "OK") for error in errors)
            if any(errors):
                time.sleep(max(error.get("retry_after_ms", 50) for error in errors) / 1000)

    with ThreadPoolExecutor(writer_count) as pool:
        list(pool.map(run_writer, range(writer_count)))
    return dict(codes)


def measure_lag(cluster: Cluster, run_load: Callable[[], object]) -> int:
    """Writes a marker record every 200 ms during run_load, and queries until every acknowledged marker is returned."""
    acknowledged_at: dict[str, float] = {}
    delays: dict[str, float] = {}
    failed_queries, failed_reads, shard_lags = [], [], [0]
    is_done = threading.Event()

    def poll_queries() -> None:
        while not is_done.wait(0.1):
            status, response = cluster.send_request("POST", "/v1/query", {"filter": {"price": -1}, "limit": 1000})
            if status != 200:
                failed_queries.append(status)
            for record in response.get("records", []):
                delays.setdefault(record["id"], time.monotonic() - acknowledged_at.get(record["id"], time.monotonic()))

    def poll_status() -> None:
        while not is_done.wait(0.2):
            for shard in cluster.get_status().get("shards", []):
                shard_lags.append(min(replica["index_lag_ms"] for replica in shard["replicas"]) / 1000)
            if (status := cluster.send_request("GET", "/v1/records/m0")[0]) != 200:
                failed_reads.append(status)

    with ThreadPoolExecutor(3) as pool, contextlib.ExitStack() as cleanup:
        cleanup.callback(is_done.set)
        pool.submit(poll_queries), pool.submit(poll_status)
        load = pool.submit(run_load)
        for number in itertools.takewhile(lambda _: not load.done(), itertools.count()):
            if cluster.send_request("PUT", f"/v1/records/marker{number}", {"fields": {"price": -1}})[0] == 200:
                acknowledged_at[f"marker{number}"] = time.monotonic()
            time.sleep(0.2)
        deadline = time.monotonic() + 90
        while not set(acknowledged_at) <= set(delays) and time.monotonic() < deadline:
            time.sleep(0.2)
    delay = max((delays.get(marker, time.monotonic() - start) for marker, start in acknowledged_at.items()), default=0)
    is_violated = delay > LAG_BOUND and max(shard_lags) > LAG_BOUND
    print(
        f"{'BUG' if is_violated else 'OK'}: an acknowledged put took up to {delay:.1f} s to appear in a query (bound "
        f"{LAG_BOUND} s); "
        f"the freshest replica of a shard lagged {max(shard_lags):.1f} s; {len(failed_queries)} queries and "
        f"{len(failed_reads)} key reads failed; result of the load: {load.result()}"
    )
    return int(is_violated)

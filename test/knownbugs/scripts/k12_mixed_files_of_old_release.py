"""A directory of 0.3.0 whose saved results are older than its other files opens without an error, if the data log
no longer has those results either. A retry of a write then applies again, and undoes a later write.

Needs LAGBOUND_PREVIOUS_BINARY. --control keeps the current saved results."""

import os
import shutil
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until


def put_price(cluster: Cluster, price: int) -> bool:
    """Reports whether the put succeeded. Each price has one idempotency key."""
    body, headers = {"fields": {"price": price}}, {"Idempotency-Key": f"price-{price}"}
    return cluster.send_request("PUT", "/v1/records/m", body, timeout=5, headers=headers)[0] == 200


def read_price(cluster: Cluster) -> int | None:
    status, body = cluster.send_request("GET", "/v1/records/m", timeout=5)
    return int(body.get("record", body)["fields"]["price"]) if status == 200 else None


def overwrite_records(cluster: Cluster) -> None:
    """Writes 6 MB without an idempotency key, so that it saves no result."""
    for first in range(0, 100, 10):
        operations = [{"op": "put", "id": f"a{first + i}", "payload": {"text": "x" * 60_000}} for i in range(10)]
        cluster.send_request("POST", "/v1/write", {"operations": operations})


def list_segments(cluster: Cluster) -> set[str]:
    return {name for name in os.listdir(f"{cluster.directory}/n0/current/store/log") if name.startswith("0")}


if __name__ == "__main__":
    previous_binary = os.environ["LAGBOUND_PREVIOUS_BINARY"]
    init_flags, node_flags = ["--replicas", "1"], ["--change-retention", "1s"]
    with Cluster(previous_binary, BASE_PORT, node_count=1, init_flags=init_flags, node_flags=node_flags) as cluster:
        results_directory, copy = f"{cluster.directory}/n0/current/store/results", f"{cluster.directory}/copy"
        cluster.stop_node(0)
        shutil.copytree(results_directory, copy)
        cluster.start_node(0)
        assert wait_until(lambda: put_price(cluster, 1), 60), "the put of price 1 failed for 60 s"
        assert wait_until(lambda: put_price(cluster, 2), 60), "the put of price 2 failed for 60 s"
        segments, deadline = list_segments(cluster), time.time() + 180
        while segments & list_segments(cluster):
            assert time.time() < deadline, "the cleaner kept the segments with the two puts for 180 s"
            overwrite_records(cluster)
            time.sleep(0.2)
        cluster.stop_node(0)
        if "--control" not in sys.argv:
            shutil.rmtree(results_directory)
            shutil.move(copy, results_directory)
        cluster.binary = sys.argv[1]
        cluster.start_node(0)
        price = wait_until(lambda: put_price(cluster, 1) and read_price(cluster), 30)
    print(f"{'BUG' if price == 1 else 'OK'}: the price is {price} after the retry, expected 2 or a refusal to start")
    exit_with_verdict(price == 1)

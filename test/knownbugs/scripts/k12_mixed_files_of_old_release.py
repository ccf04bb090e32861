"""A directory of 0.3.0 whose saved results are older than its other files opens without an error. A retry of a
write then applies again, and undoes a later write.

Needs LAGBOUND_PREVIOUS_BINARY. --control keeps the current saved results."""

import os
import shutil
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all


def put_price(cluster: Cluster, price: int) -> bool:
    """Reports whether the put succeeded. Each price has one idempotency key."""
    body, headers = {"fields": {"price": price}}, {"Idempotency-Key": f"price-{price}"}
    return cluster.send_request("PUT", "/v1/records/m", body, timeout=5, headers=headers)[0] == 200


def read_price(cluster: Cluster) -> int | None:
    status, body = cluster.send_request("GET", "/v1/records/m", timeout=5)
    return int(body.get("record", body)["fields"]["price"]) if status == 200 else None


if __name__ == "__main__":
    previous_binary = os.environ["LAGBOUND_PREVIOUS_BINARY"]
    with Cluster(previous_binary, BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        results_directory, copy = f"{cluster.directory}/n0/current/store/results", f"{cluster.directory}/copy"
        cluster.stop_node(0)
        shutil.copytree(results_directory, copy)
        cluster.start_node(0)
        assert wait_until(lambda: put_price(cluster, 1), 60), "the put of price 1 failed for 60 s"
        assert wait_until(lambda: put_price(cluster, 2), 60), "the put of price 2 failed for 60 s"
        # These 150 MB cause a directory checkpoint, so the next start does not replay the two puts.
        payload = {"text": "x" * 60_000}
        write_all(cluster, [{"op": "put", "id": f"a{i}", "payload": payload} for i in range(2500)], batch_size=10)
        cluster.stop_node(0)
        if "--control" not in sys.argv:
            shutil.rmtree(results_directory)
            shutil.move(copy, results_directory)
        cluster.binary = sys.argv[1]
        cluster.start_node(0)
        price = wait_until(lambda: put_price(cluster, 1) and read_price(cluster), 30)
    print(f"{'BUG' if price == 1 else 'OK'}: the price is {price} after the retry, expected 2 or a refusal to start")
    exit_with_verdict(price == 1)

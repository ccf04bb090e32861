"""A proxy holds the first attempt of a put until its idempotency key has expired. It then restores a deleted record.

The fault build runs the clock of saved results 200 times as fast. --control leaves it at its normal rate."""
# Deterministic.

import os
import socket
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

sys.path.insert(0, os.environ["LAGBOUND_SOURCE"] + "/clients/python/src")
import lagbound

TIME_FACTOR = 200
HOLD_SECONDS = 20 * 60 / TIME_FACTOR


def capture_request(client: lagbound.Client, proxy: socket.socket) -> bytes:
    """Repeats a put until an attempt has gone to the proxy, which never responds. The client retries at the node."""
    while True:
        client.put("a", fields={"price": 1})
        try:
            connection, _ = proxy.accept()
        except BlockingIOError:
            continue
        with connection, connection.makefile("rb") as stream:
            return stream.read()


if __name__ == "__main__":
    os.environ["LAGBOUND_LOGGED_TIME_FACTOR"] = "1" if "--control" in sys.argv else str(TIME_FACTOR)
    binary = os.environ["LAGBOUND_FAULTS_BINARY"]
    with (
        Cluster(binary, BASE_PORT, node_count=1, init_flags=["--replicas", "1", "--shards", "1"]) as cluster,
        socket.create_server(("127.0.0.1", BASE_PORT + 9)) as proxy,
        lagbound.Client([cluster.get_address(0, 9), cluster.get_address(0, 0)]) as client,
    ):
        proxy.setblocking(False)
        request = capture_request(client, proxy)
        assert not cluster.write_operations([{"op": "delete", "id": "a"}])
        for _ in range(20):
            time.sleep(HOLD_SECONDS / 20)
            assert not cluster.write_operations([{"op": "put", "id": "other"}])
        with socket.create_connection(("127.0.0.1", BASE_PORT)) as upstream:
            upstream.sendall(request)
            assert upstream.recv(4096).startswith(b"HTTP/1.1 200")
        is_restored = cluster.send_request("GET", "/v1/records/a")[0] == 200
    print(f"{'BUG' if is_restored else 'OK'}: the deleted record {'exists again' if is_restored else 'is absent'}")
    exit_with_verdict(is_restored)

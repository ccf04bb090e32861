"""20,000 concurrent gRPC counts take a full 128 MiB node with 128 shards above --memory-limit while a peer is paused.

--control pauses no node."""

import random
import signal
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
CONNECTION_COUNT, CALL_COUNT = 200, 100
FIELDS = {
    b":method": b"POST",
    b":scheme": b"http",
    b":path": b"/lagbound.v1.Lagbound/Count",
    b":authority": b"localhost",
    b"content-type": b"application/grpc",
    b"grpc-timeout": b"30S",
}
HEADER_BLOCK = b"".join(bytes([0, len(name)]) + name + bytes([len(value)]) + value for name, value in FIELDS.items())
EMPTY_MESSAGE = bytes(5)


def encode_frame(kind: int, flags: int, stream_id: int, body: bytes = b"") -> bytes:
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + body


def send_counts(deadline: float) -> int:
    """Keeps up to CALL_COUNT calls in progress on one connection. Returns the number of responses."""
    response_count = 0
    with (
        socket.create_connection(("127.0.0.1", BASE_PORT + 1), 60) as connection,
        connection.makefile("rb") as reader,
        suppress(ConnectionError),
    ):
        connection.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_frame(SETTINGS, 0, 0)
            + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        )
        while time.time() < deadline:
            end_count = response_count + CALL_COUNT
            connection.sendall(
                b"".join(
                    encode_frame(HEADERS, END_HEADERS, stream_id, HEADER_BLOCK)
                    + encode_frame(DATA, END_STREAM, stream_id, EMPTY_MESSAGE)
                    for stream_id in range(2 * response_count + 1, 2 * end_count, 2)
                )
            )
            while response_count < end_count:
                header = reader.read(9)
                if len(header) < 9:  # The node may evict a connection.
                    return response_count
                reader.read(int.from_bytes(header[:3], "big"))
                if header[3] == SETTINGS and not header[4] & ACK:
                    connection.sendall(encode_frame(SETTINGS, ACK, 0))
                response_count += header[3] == HEADERS and header[4] & END_STREAM
    return response_count


def run_load(duration_seconds: float) -> None:
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        response_count = sum(executor.map(send_counts, [time.time() + duration_seconds] * CONNECTION_COUNT))
    assert response_count, "no count had a response"
    print(f"VmHWM is {cluster.get_peak_mib(0):.1f} MiB after {response_count} responses")


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "128"]) as cluster:
        embeddings = ([value - 127 for value in random.randbytes(64)] for _ in range(84_000))
        puts = [{"op": "put", "id": f"m{i}", "embedding": values} for i, values in enumerate(embeddings)]
        for start in range(0, len(puts), 1000):  # The last creates may get CAPACITY_EXCEEDED.
            cluster.write_operations(puts[start : start + 1000])
        run_load(5)
        if "--control" not in sys.argv:
            cluster.processes[2].send_signal(signal.SIGSTOP)
        run_load(25)
        peak_mib = cluster.get_peak_mib(0)
    has_bug = peak_mib > cluster.memory_mib
    print(f"{'BUG' if has_bug else 'OK'}: VmHWM is {peak_mib:.1f} MiB")
    exit_with_verdict(has_bug)

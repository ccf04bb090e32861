"""Sends concurrent gRPC calls to the first node. Python standard library only."""

import socket
import struct
import time
from contextlib import suppress

from cluster import BASE_PORT

DATA, HEADERS, SETTINGS, WINDOW_UPDATE = 0, 1, 4, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4


def encode_header_block(method: str) -> bytes:
    fields = {
        b":method": b"POST",
        b":scheme": b"http",
        b":path": f"/lagbound.v1.Lagbound/{method}".encode(),
        b":authority": b"localhost",
        b"content-type": b"application/grpc",
        b"grpc-timeout": b"30S",
    }
    return b"".join(bytes([0, len(name)]) + name + bytes([len(value)]) + value for name, value in fields.items())


def encode_frame(kind: int, flags: int, stream_id: int, body: bytes = b"") -> bytes:
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream_id) + body


def send_calls(method: str, message: bytes, call_count: int, deadline: float) -> int:
    """Keeps up to call_count calls in progress on one connection. Returns the number of responses."""
    response_count = 0
    header_block, data = encode_header_block(method), struct.pack(">BI", 0, len(message)) + message
    with (
        socket.create_connection(("127.0.0.1", BASE_PORT + 1), 30) as connection,
        connection.makefile("rb") as reader,
        suppress(ConnectionError),
    ):
        connection.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_frame(SETTINGS, 0, 0)
            + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
        )
        while time.time() < deadline:
            end_count = response_count + call_count
            connection.sendall(
                b"".join(
                    encode_frame(HEADERS, END_HEADERS, stream_id, header_block)
                    + encode_frame(DATA, END_STREAM, stream_id, data)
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

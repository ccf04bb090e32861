"""A TCP proxy that limits the rate at which a node receives from its peers, delays their calls, or alters bytes."""

import queue
import socket
import threading
import time
from contextlib import suppress

from cluster import Cluster

PROXY_OFFSET = 3  # Pass it to Cluster as peer_offset.
CHUNK_BYTES = 8192
ChunkQueue = queue.SimpleQueue[tuple[float, bytes] | None]  # Each chunk has its send time. None ends the stream.


class PeerProxy:
    """Forwards the advertised peer address of the node at index. Its threads end with the process."""

    def __init__(self, cluster: Cluster, index: int) -> None:
        self.bytes_per_second = 0  # The limit on each inbound connection, or 0 for none.
        self.delay_seconds = 0.0  # Applies to each direction.
        self.replacement: tuple[bytes, bytes] | None = None  # The arguments of bytes.replace for each inbound chunk.
        self.target = ("127.0.0.1", cluster.base_port + 10 * index + 2)
        self.listener = socket.create_server(("127.0.0.1", cluster.base_port + 10 * index + PROXY_OFFSET))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            peer = self.listener.accept()[0]
            try:
                node = socket.create_connection(self.target)
            except OSError:
                peer.close()
                continue
            for connection in (peer, node):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for arguments in ((peer, node, True), (node, peer, False)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket, is_inbound: bool) -> None:
        chunks: ChunkQueue = queue.SimpleQueue()
        threading.Thread(target=send_chunks, args=(chunks, destination), daemon=True).start()
        with source, suppress(OSError):
            while chunk := source.recv(CHUNK_BYTES):
                if is_inbound and (rate := self.bytes_per_second):
                    time.sleep(len(chunk) / rate)
                if is_inbound and self.replacement:
                    chunk = chunk.replace(*self.replacement)
                chunks.put((time.monotonic() + self.delay_seconds, chunk))
        chunks.put(None)


def send_chunks(chunks: ChunkQueue, destination: socket.socket) -> None:
    with suppress(OSError):
        for send_time, chunk in iter(chunks.get, None):
            time.sleep(max(0, send_time - time.monotonic()))
            destination.sendall(chunk)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)

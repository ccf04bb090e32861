"""A TCP proxy that limits the rate at which a node receives from its peers."""

import socket
import threading
import time
from contextlib import suppress

from cluster import Cluster

PROXY_OFFSET = 3  # Pass it to Cluster as peer_offset.
CHUNK_BYTES = 8192


class PeerProxy:
    """Forwards the advertised peer address of the node at index. Its threads end with the process."""

    def __init__(self, cluster: Cluster, index: int) -> None:
        self.bytes_per_second = 0  # The limit on each inbound connection, or 0 for none.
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
        with source, suppress(OSError):
            while chunk := source.recv(CHUNK_BYTES):
                if is_inbound and (rate := self.bytes_per_second):
                    time.sleep(len(chunk) / rate)
                destination.sendall(chunk)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

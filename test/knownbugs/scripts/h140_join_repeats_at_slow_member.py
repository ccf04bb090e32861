"""The disk of one of three nodes hangs, and its peer link has 10 ms more latency than the others. A new node whose
--join names all three asks only that node to admit it, and never joins.

--control does not freeze the disk."""

import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from threading import Thread

from cluster import BASE_PORT, Cluster
from hung_disk import block_writes, mount_disk
from support import exit_with_verdict, wait_until

JOIN_TIMEOUT = 35
LINK_DELAY = 0.005
PROXY_OFFSET = 3


class DelayedCluster(Cluster):
    """Peers reach n0 through a proxy, and the other nodes directly."""

    def get_address(self, index: int, offset: int) -> str:
        return super().get_address(index, 2 if index and offset == PROXY_OFFSET else offset)


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            time.sleep(LINK_DELAY)
            destination.sendall(data)
    with suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_proxy(listener: socket.socket) -> None:
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", BASE_PORT + 2))
        except OSError:
            client.close()
            continue
        for pair in ((client, server), (server, client)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            Thread(target=forward_bytes, args=pair, daemon=True).start()


if __name__ == "__main__":
    Thread(target=run_proxy, args=[socket.create_server(("127.0.0.1", BASE_PORT + PROXY_OFFSET))], daemon=True).start()
    with DelayedCluster(sys.argv[1], BASE_PORT, prepare_directory=mount_disk, peer_offset=PROXY_OFFSET) as cluster:
        time.sleep(4)
        with block_writes(cluster, "--control" not in sys.argv):
            command = [cluster.binary, "expiry", "set", "expires_at", "--daily-at", "03:30", "--timeout", "30s"]
            subprocess.run([*command, "--endpoints", cluster.get_address(1, 1)], check=True, stdout=subprocess.DEVNULL)
            start = time.monotonic()
            cluster.start_node(3)
            has_bug = not wait_until(lambda: len(cluster.get_status(1).get("nodes", [])) == 4, JOIN_TIMEOUT)
            duration = time.monotonic() - start
            log = Path(f"{cluster.directory}/n3.log").read_text()
    failure_count = log.count(f'cannot join the cluster" member_address={cluster.get_address(0, PROXY_OFFSET)}')
    verdict = "BUG: n3 has not joined" if has_bug else "OK: n3 has joined"
    print(f"{verdict} after {duration:.1f} s and {failure_count} failed attempts at n0")
    exit_with_verdict(has_bug)

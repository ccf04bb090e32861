"""Despite DisableRetries, the Go client sends its first write to a node twice.

--control counts the attempts of its second write."""
# Needs idle cores.
# Deterministic.

import socket
import subprocess
import sys
import threading
from contextlib import suppress

from cluster import BASE_PORT, Cluster
from load import build_go_program
from support import IS_CONTROL, report_verdict

IDS, PROXY_PORT = ["first-record", "second-record"], BASE_PORT + 5


def copy_bytes(source: socket.socket, destination: socket.socket, transcript: bytearray) -> None:
    with suppress(OSError):
        while chunk := source.recv(8192):
            transcript += chunk
            destination.sendall(chunk)


def run_proxy(listener: socket.socket, sent_bytes: bytearray) -> None:
    while True:
        caller, node = listener.accept()[0], socket.create_connection(("127.0.0.1", BASE_PORT + 1))
        for arguments in ((caller, node, sent_bytes), (node, caller, bytearray())):
            threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()


if __name__ == "__main__":
    sent_bytes, listener = bytearray(), socket.create_server(("127.0.0.1", PROXY_PORT))
    threading.Thread(target=run_proxy, args=(listener, sent_bytes), daemon=True).start()
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        subprocess.run([build_go_program(cluster, "putonce"), "-endpoint", f"127.0.0.1:{PROXY_PORT}", *IDS], check=True)
    record_id = IDS[1] if IS_CONTROL else IDS[0]
    attempt_count = sent_bytes.count(record_id.encode())
    assert attempt_count, f"the proxy saw no put of {record_id}"
    report_verdict(attempt_count > 1, f"the put of {record_id} had {attempt_count} attempts")

"""Stops and resumes a node periodically, as an overloaded host does to a virtual machine."""

import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import Cluster


@contextmanager
def stall_node(
    cluster: Cluster, index: int, stall_seconds: float, run_seconds: float, first_stall_seconds: float = 0
) -> Iterator[None]:
    process, is_finished = cluster.processes[index], threading.Event()

    def send_signals() -> None:
        seconds = first_stall_seconds or stall_seconds
        while not is_finished.is_set():
            process.send_signal(signal.SIGSTOP)
            is_finished.wait(seconds)
            process.send_signal(signal.SIGCONT)
            time.sleep(run_seconds)
            seconds = stall_seconds

    thread = threading.Thread(target=send_signals)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()

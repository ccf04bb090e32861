"""Delays the syncs of running nodes."""

import subprocess
import time
from contextlib import ExitStack

from cluster import Cluster


def delay_syncs(cluster: Cluster, delay_ms: int, stack: ExitStack, indexes: list[int] | None = None) -> None:
    """Delays the syncs of the nodes at indexes, by default all, until stack is closed."""
    injection = f"--inject=fsync,fdatasync:delay_enter={delay_ms}ms"
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "--trace=fsync,fdatasync", injection, "-p"]
    for index in cluster.processes if indexes is None else indexes:
        process = cluster.processes[index]
        stack.callback(stack.enter_context(subprocess.Popen([*command, str(process.pid)])).terminate)
    time.sleep(2)

"""Delays the syncs of running nodes."""

import subprocess
import time
from contextlib import ExitStack

from cluster import Cluster


def delay_syncs(cluster: Cluster, delay_ms: int, stack: ExitStack) -> None:
    injection = f"--inject=fsync,fdatasync:delay_enter={delay_ms}ms"
    command = ["strace", "-f", "-qq", "-o", "/dev/null", "--trace=fsync,fdatasync", injection, "-p"]
    for process in cluster.processes.values():
        stack.callback(stack.enter_context(subprocess.Popen([*command, str(process.pid)])).terminate)
    time.sleep(2)

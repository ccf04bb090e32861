"""Under continuous writes, a leader of an earlier release does not promote an upgraded learner with slow syncs.

Needs LAGBOUND_PREVIOUS_BINARY. --control runs this release on every node."""

# Deterministic.

import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

BINARY = os.path.abspath(sys.argv[1])
DECOMMISSION_TIMEOUT = 150
STRACE_COMMAND = "strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=500ms"

if __name__ == "__main__":
    initial_binary = BINARY if "--control" in sys.argv else os.environ["LAGBOUND_PREVIOUS_BINARY"]
    with Cluster(initial_binary, BASE_PORT, memory_mib=256, init_flags=["--shards", "4"]) as cluster:
        wrapper = Path(cluster.directory, "slow_node")
        wrapper.write_text(f'#!/bin/sh\nexec {STRACE_COMMAND} "{BINARY}" "$@"\n')
        wrapper.chmod(0o755)
        cluster.binary = str(wrapper)
        cluster.start_node(3)
        assert cluster.wait_until_ready(), "n3 has not joined"
        command = [BINARY, "decommission", "n2", "--endpoints", cluster.get_address(0, 1)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as decommission:
            try:
                start = time.time()
                while decommission.poll() is None and time.time() < start + DECOMMISSION_TIMEOUT:
                    cluster.write_operations([{"op": "put", "id": f"m{i}"} for i in range(40)])
                    time.sleep(0.02)
                has_bug = decommission.poll() is None
                assert decommission.wait(120) == 0, "the decommission failed"
            finally:
                decommission.kill()
    summary = f"the decommission ended after {time.time() - start:.0f} s"
    print(f"BUG: {summary}, only once the writes had stopped" if has_bug else f"OK: {summary}")
    exit_with_verdict(has_bug)

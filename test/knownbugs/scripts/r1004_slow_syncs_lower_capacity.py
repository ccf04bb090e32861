"""With syncs of 200 ms on a majority, a shard refuses a write load that it takes with fast syncs.

--control traces the same syncs without a delay."""
# Needs idle cores.

import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from load import LoadSender, Stream, list_ids
from support import IS_CONTROL, report_verdict

SYNC_DELAY, BATCHES_PER_SECOND, BATCH_SIZE, LOAD_SECONDS = "1us" if IS_CONTROL else "200ms", 90, 50, 20
TRACE_COMMAND = ["strace", "-f", "-qq", "-o", "/dev/null", "--trace=fsync,fdatasync"]

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512) as cluster:
        sender = LoadSender(cluster, [0, 1, 2])
        injection = f"--inject=fsync,fdatasync:delay_enter={SYNC_DELAY}"
        tracers = [subprocess.Popen([*TRACE_COMMAND, injection, "-p", str(cluster.processes[i].pid)]) for i in (1, 2)]
        try:
            time.sleep(1)
            stream = Stream("put", BATCHES_PER_SECOND, list_ids(50_000), BATCH_SIZE, uses_http=True)
            result = sender.run_streams([stream], LOAD_SECONDS)[0].select_second_half()
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
    report_verdict(result.compute_failed_share() > 0.02, f"of the batches, {result}")

"""A tenfold burst of writes on three nodes of one processor each gets reads refused.

--control sends no burst."""

# The reads must fit the processors, and the burst must not.
# Needs idle cores.

import os
import re
import sys

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict

LOAD_FLAGS = (
    "--records 20000 --mix churn --rate 1000 --search-rate 1800 --query-rate 1800 --read-rate 300 --duration 14s "
    "--recall-queries 0 --search-only-duration 0 --read-back-fraction 0 --skip-verify"
)
BURST_FLAGS = "--burst-factor 10 --burst-start 4s --burst-length 8s"

os.environ["GOMAXPROCS"] = "2"
with Cluster(sys.argv[1], BASE_PORT, memory_mib=512, init_flags=["--dimensions", "768"]) as cluster:
    processors = sorted(os.sched_getaffinity(0))
    for index, process in cluster.processes.items():
        for thread_id in os.listdir(f"/proc/{process.pid}/task"):
            os.sched_setaffinity(int(thread_id), {processors[index]})
    os.sched_setaffinity(0, processors[cluster.node_count :])
    output = cluster.run_command("bench", *LOAD_FLAGS.split(), *([] if IS_CONTROL else BURST_FLAGS.split())).stdout
    searches = re.search(r"^ +search +(\d+) +\d+ +(\d+)", output, re.MULTILINE)
    assert searches, output
    report_verdict(int(searches[2]) > 0, f"{searches[2]} searches were refused, and {searches[1]} served")

"""Paused lost nodes keep serving, if the --join of a moved survivor gains them only after the recovery.

--control has them in that --join during the recovery."""

# Deterministic.
import glob
import os
import signal
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_survivor


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "sold"}])
        time.sleep(2)
        for index in (1, 2):
            cluster.processes[index].send_signal(signal.SIGSTOP)
        cluster.stop_node(0)
        start_survivor(cluster, [1, 2] if "--control" in sys.argv else [SURVIVOR_INDEX])
        recover_survivor(cluster)
        write_all(cluster, [{"op": "delete", "id": "sold"}], SURVIVOR_INDEX)
        log = Path(cluster.directory, "n0.log")
        assert wait_until(lambda: "has a new incarnation" in log.read_text(), 60), "n0 has no new incarnation"
        cluster.stop_node(SURVIVOR_INDEX)
        start_survivor(cluster, [1, 2])
        for index in (1, 2):
            cluster.processes[index].send_signal(signal.SIGCONT)
        wait_until(lambda: len(glob.glob(f"{cluster.directory}/n*/retired-*")) == 2, 15)
        assert cluster.wait_until_ready(), "the nodes are not ready"
        status = cluster.send_request("GET", "/v1/records/sold", index=1)[0]
        assert status in (200, 404), f"the read got HTTP {status}"
        return status == 200, f"a record whose delete the survivor acknowledged gets HTTP {status} at a lost node"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

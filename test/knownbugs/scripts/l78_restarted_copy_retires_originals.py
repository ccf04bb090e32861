"""A recovered copy retires n1 and n2 although its original ran after the copy, if the copy restarts.

--control keeps the copy running."""

import glob
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_node_at


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        cluster.stop_node(0)
        subprocess.run(["cp", "-a", f"{cluster.directory}/n0", f"{cluster.directory}/copy"], check=True)
        cluster.start_node(0)
        cluster.wait_until_ready(10)
        write_all(cluster, [{"op": "put", "id": "later"}])
        time.sleep(3)
        for index in list(cluster.processes):
            cluster.stop_node(index, 9)
        start_node_at(cluster, SURVIVOR_INDEX, "n0", "copy", [1, 2])
        assert wait_until(lambda: "nodes" in cluster.get_status(SURVIVOR_INDEX), 20), "the copy does not answer"
        recover_survivor(cluster)
        if "--control" not in sys.argv:
            cluster.stop_node(SURVIVOR_INDEX)
        for index in (1, 2):
            cluster.start_node(index)
        write_all(cluster, [{"op": "put", "id": "last"}], 1)
        time.sleep(2)
        if "--control" not in sys.argv:
            start_node_at(cluster, SURVIVOR_INDEX, "n0", "copy", [1, 2])
        time.sleep(6)
        cluster.start_node(0)
        time.sleep(6)
        retired = sorted(path.split("/")[-2] for path in glob.glob(f"{cluster.directory}/n*/retired-*"))
        status = cluster.send_request("GET", "/v1/records/last", timeout=3)[0]
        return "n1" in retired, f"retired nodes: {retired}; an acknowledged record gets HTTP {status} at n0"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""A recovered copy of n0 whose --join names the originals makes them set their data aside, if the original n0 has been
down since the copy, and they have restarted.

--control runs the original n0 once after the copy."""

# Deterministic.
import glob
import os
import shutil
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
COPY_INDEX = 3


def start_copy(cluster: Cluster, join_indexes: list[int]) -> None:
    arguments = [BINARY, "node", "--name", "n0", "--data-dir", f"{cluster.directory}/copy"]
    arguments += ["--memory-limit", "128MiB", "--join", ",".join(cluster.get_address(i, 2) for i in join_indexes)]
    for offset, flag in enumerate(["--http-addr", "--grpc-addr", "--peer-addr"]):
        arguments += [flag, cluster.get_address(COPY_INDEX, offset)]
    with open(f"{cluster.directory}/copy.log", "ab") as log:
        cluster.processes[COPY_INDEX] = subprocess.Popen(arguments, stdout=log, stderr=log)


def run_scenario() -> tuple[bool, str]:
    with Cluster(BINARY, BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        cluster.stop_node(0)
        shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
        if "--control" in sys.argv:
            cluster.start_node(0)
            assert cluster.wait_until_ready(), "n0 is not ready"
            cluster.stop_node(0)
        for index in (1, 2):
            cluster.stop_node(index)
            cluster.start_node(index)
        write_all(cluster, [{"op": "put", "id": "later"}], 1)
        start_copy(cluster, [COPY_INDEX])
        assert wait_until(lambda: "nodes" in cluster.get_status(COPY_INDEX), 60), "the copy does not answer"
        endpoint = cluster.get_address(COPY_INDEX, 1)
        command = [BINARY, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", endpoint]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        time.sleep(3)
        cluster.stop_node(COPY_INDEX)
        start_copy(cluster, [1, 2])
        wait_until(lambda: len(glob.glob(f"{cluster.directory}/n*/retired-*")) == 2, 15)
        assert cluster.wait_until_ready(), "the nodes are not ready"
        status = cluster.send_request("GET", "/v1/records/later", index=1)[0]
        assert status in (200, 404), f"the read got HTTP {status}"
        return status == 404, f"a record that the originals acknowledged after the copy gets HTTP {status} at n1"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

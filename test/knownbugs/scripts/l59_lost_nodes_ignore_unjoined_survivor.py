"""Lost nodes that reach the survivor keep serving, if it was recovered at a new address and joins only itself.

--control adds the lost nodes to the survivor's --join."""

# Deterministic.
import glob
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
SURVIVOR_INDEX = 3


def start_node(cluster: Cluster, index: int, name: str, join_indexes: list[int]) -> None:
    arguments = [BINARY, "node", "--name", name, "--data-dir", f"{cluster.directory}/{name}"]
    arguments += ["--memory-limit", "128MiB", "--join", ",".join(cluster.get_address(i, 2) for i in join_indexes)]
    for offset, flag in enumerate(["--http-addr", "--grpc-addr", "--peer-addr"]):
        arguments += [flag, cluster.get_address(index, offset)]
    with open(f"{cluster.directory}/{name}.log", "ab") as log:
        cluster.processes[index] = subprocess.Popen(arguments, stdout=log, stderr=log)


def run_scenario() -> tuple[bool, str]:
    with Cluster(BINARY, BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "sold"}])
        time.sleep(2)
        for index in range(3):
            cluster.stop_node(index)
        all_indexes = [1, 2, SURVIVOR_INDEX]
        start_node(cluster, SURVIVOR_INDEX, "n0", all_indexes if IS_CONTROL else [SURVIVOR_INDEX])
        assert wait_until(lambda: "nodes" in cluster.get_status(SURVIVOR_INDEX), 60), "n0 does not answer"
        endpoint = cluster.get_address(SURVIVOR_INDEX, 1)
        command = [BINARY, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", endpoint]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        write_all(cluster, [{"op": "delete", "id": "sold"}], SURVIVOR_INDEX)
        time.sleep(3)
        for index in (1, 2):
            start_node(cluster, index, f"n{index}", all_indexes)
        wait_until(lambda: len(glob.glob(f"{cluster.directory}/n*/retired-*")) == 2, 10)
        assert cluster.wait_until_ready(), "the nodes are not ready"
        status = cluster.send_request("GET", "/v1/records/sold", index=1)[0]
        assert status in (200, 404), f"the read got HTTP {status}"
        return status == 200, f"a record whose delete the survivor acknowledged gets HTTP {status} at a lost node"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""Runs n0 at a new address, and recovers it without n1 and n2."""

import subprocess

from cluster import Cluster
from support import wait_until

SURVIVOR_INDEX = 3


def start_node_at(cluster: Cluster, index: int, name: str, directory_name: str, join_indexes: list[int]) -> None:
    """Starts the node called name at the addresses of index."""
    arguments = [cluster.binary, "node", "--name", name, "--data-dir", f"{cluster.directory}/{directory_name}"]
    arguments += ["--memory-limit", "128MiB", "--join", ",".join(cluster.get_address(i, 2) for i in join_indexes)]
    for offset, flag in enumerate(["--http-addr", "--grpc-addr", "--peer-addr"]):
        arguments += [flag, cluster.get_address(index, offset)]
    with open(f"{cluster.directory}/{directory_name}.log", "ab") as log:
        cluster.processes[index] = subprocess.Popen(arguments, stdout=log, stderr=log)


def start_survivor(cluster: Cluster, join_indexes: list[int], directory_name: str = "n0") -> None:
    start_node_at(cluster, SURVIVOR_INDEX, "n0", directory_name, join_indexes)
    assert wait_until(lambda: "nodes" in cluster.get_status(SURVIVOR_INDEX), 60), "n0 does not answer"


def recover_survivor(cluster: Cluster) -> None:
    endpoint = cluster.get_address(SURVIVOR_INDEX, 1)
    command = [cluster.binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", endpoint]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

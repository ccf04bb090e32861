"""A client stays with its cluster when another one has some of its addresses."""

import os
import signal
import subprocess
from pathlib import Path

from conftest import Cluster, start_cluster

import lagbound
from lagbound._binding import ClusterBinding


def test_writes_go_to_one_cluster(
    binary: str, cluster: Cluster, client: lagbound.Client, tmp_path: Path
) -> None:
    ids = [f"m{index}" for index in range(10)]
    with (
        start_cluster(binary, tmp_path, "--nodes", "1") as other,
        lagbound.Client(other.http_addresses) as other_client,
        lagbound.Client([cluster.http_addresses[0], *other.http_addresses]) as mixed_client,
    ):
        for record_id in ids:
            mixed_client.put(record_id, fields={"price": 1})
        counts = [each.count(consistency="strong") for each in (client, other_client)]
        assert sorted(counts) == [0, len(ids)]


def test_client_continues_after_a_recovery(binary: str, tmp_path: Path) -> None:
    with (
        start_cluster(binary, tmp_path) as cluster,
        lagbound.Client(cluster.http_addresses) as client,
    ):
        client.put("before", fields={"price": 1})
        client.verify()  # Every replica has the record afterwards.
        for pid in cluster.pids[1:]:
            os.kill(pid, signal.SIGKILL)
        command = [binary, "recover", "n2", "n3", "--accept-data-loss"]
        subprocess.run([*command, "--endpoints", cluster.grpc_addresses[0]], check=True)
        client.put("after", fields={"price": 1})
        assert client.count(consistency="strong") == 2


def test_binding_follows_only_successors() -> None:
    binding = ClusterBinding()
    assert binding.get_headers() == {}
    assert binding.accept_cluster_id("a-1", None)
    assert not binding.accept_cluster_id("b-1", "b-2")
    assert not binding.accept_cluster_id("a-9", None)  # A fork.
    for _ in range(2):  # Two requests were in flight during the recovery.
        assert binding.accept_cluster_id("a-1", "a-2")
    assert not binding.accept_cluster_id("a-1", None)  # A lost node.
    assert not binding.accept_cluster_id("a-1", "a-3")  # A recovery of the lost nodes.
    assert not binding.accept_cluster_id("a-2", "a-1")
    assert binding.accept_cluster_id("a-2", "a-4")
    assert binding.get_headers() == {"Lagbound-Cluster": "a-4"}

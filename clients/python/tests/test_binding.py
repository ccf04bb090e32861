"""A client stays with its cluster when another one has some of its addresses."""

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


def test_binding_follows_only_a_move_of_every_endpoint() -> None:
    binding = ClusterBinding(["first", "second"])
    assert binding.accept_cluster_id("first", "a-1")
    assert not binding.describe_other_cluster()
    assert not binding.accept_cluster_id("first", "b-1")
    assert "not in cluster a-1" in binding.describe_other_cluster()
    assert not binding.accept_cluster_id("second", "b-1")
    assert not binding.accept_cluster_id("first", "a-2")
    # "first" may have returned to a-1 meanwhile, so it must answer again.
    assert not binding.accept_cluster_id("second", "a-2")
    assert binding.accept_cluster_id("first", "a-2")
    assert not binding.accept_cluster_id("first", "a-1")

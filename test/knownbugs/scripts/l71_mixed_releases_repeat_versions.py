"""Copies that start while one node runs an earlier release repeat the versions of that release's undone writes.

Needs LAGBOUND_PREVIOUS_BINARY. --control upgrades that node too."""

# Deterministic.
import os
import shutil
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

BINARY = os.path.abspath(sys.argv[1])
PREVIOUS_BINARY = os.environ["LAGBOUND_PREVIOUS_BINARY"]


def put_record(cluster: Cluster) -> int:
    """Returns the new version of the record."""
    write_all(cluster, [{"op": "put", "id": "listing"}])
    status, body = cluster.send_request("GET", "/v1/records/listing")
    assert status == 200, body
    return int(body["version"])


def restart_after_copy(cluster: Cluster, source_prefix: str, target_prefix: str, binaries: list[str]) -> None:
    for index in range(3):
        cluster.stop_node(index)
    for index, binary in enumerate(binaries):
        target = f"{cluster.directory}/{target_prefix}{index}"
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(f"{cluster.directory}/{source_prefix}{index}", target)
        cluster.binary = binary
        cluster.start_node(index)
    assert cluster.wait_until_ready(), "the nodes are not ready"


if __name__ == "__main__":
    with Cluster(PREVIOUS_BINARY, BASE_PORT) as cluster:
        put_record(cluster)
        restart_after_copy(cluster, "n", "copy", [PREVIOUS_BINARY] * 3)
        undone_version = put_record(cluster)
        last_binary = BINARY if "--control" in sys.argv else PREVIOUS_BINARY
        restart_after_copy(cluster, "copy", "n", [BINARY, BINARY, last_binary])
        version = put_record(cluster)
    has_bug = version == undone_version
    print(f"{'BUG' if has_bug else 'OK'}: the undone put had version {undone_version}, and a later put has {version}")
    exit_with_verdict(has_bug)

"""After a recovery, the only voter returns to an earlier copy while a replacement is still a learner. It sets aside
the only copy of the records, and does not exit.

--control omits the return to the copy."""

import glob
import shutil
import subprocess
import sys

from cluster import BASE_PORT, JSON, Cluster
from peer_proxy import PROXY_OFFSET, PeerProxy
from support import exit_with_verdict, wait_until, write_all


def has_learner(cluster: Cluster) -> bool:
    """Reports whether n1 has joined the cluster, and has a replica of the shard."""
    status = cluster.get_status()
    is_live = any(node["name"] == "n1" and node["state"] == "live" for node in status.get("nodes", []))
    return is_live and any(replica["node"] == "n1" for shard in status["shards"] for replica in shard["replicas"])


def run_scenario(cluster: Cluster, replacement_proxy: PeerProxy) -> bool:
    operations: list[JSON] = [{"op": "put", "id": f"m{i}", "payload": {"text": "x" * 60_000}} for i in range(300)]
    write_all(cluster, operations, batch_size=2)
    for index in (1, 2):
        cluster.stop_node(index, 9)
        shutil.rmtree(f"{cluster.directory}/n{index}")
    command = [cluster.binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", cluster.get_address(0, 1)]
    assert wait_until(lambda: subprocess.run(command, check=False, capture_output=True).returncode == 0, 60)
    directory, copy = f"{cluster.directory}/n0", f"{cluster.directory}/copy"
    cluster.stop_node(0)
    shutil.copytree(directory, copy)
    cluster.start_node(0)
    replacement_proxy.bytes_per_second = 100_000
    cluster.start_node(1)
    wait_until(lambda: has_learner(cluster), 20)  # Without a learner, the script finds no violation.
    write_all(cluster, [{"op": "put", "id": "last"}])
    cluster.stop_node(0)
    if "--control" not in sys.argv:
        shutil.rmtree(directory)
        shutil.move(copy, directory)
    cluster.start_node(0)
    return bool(wait_until(lambda: glob.glob(f"{directory}/retired-*"), 20))


if __name__ == "__main__":
    cluster = Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], peer_offset=PROXY_OFFSET)
    proxies = [PeerProxy(cluster, index) for index in range(cluster.node_count)]
    with cluster:
        has_bug = run_scenario(cluster, proxies[1])
    print("BUG: the only voter set its data aside" if has_bug else "OK: the only voter kept its data")
    exit_with_verdict(has_bug)

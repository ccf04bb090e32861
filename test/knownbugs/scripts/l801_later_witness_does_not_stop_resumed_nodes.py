"""Two nodes are rolled back to before the join of a third, and get resume while their peers are down. They keep
serving without an acknowledged write after that third node has started, although it has seen their later state.

--control starts the peer that was a member before the rollback instead."""
# Needs idle cores.

import shutil
import subprocess
import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all

RESTORED_INDEXES, OLD_INDEX, LATER_INDEX, STOP_TIMEOUT = [0, 1], 2, 3, 20


def copy_directories(cluster: Cluster, source_prefix: str, destination_prefix: str) -> None:
    for index in RESTORED_INDEXES:
        source, destination = (f"{cluster.directory}/{prefix}{index}" for prefix in (source_prefix, destination_prefix))
        shutil.rmtree(destination, ignore_errors=True)
        subprocess.run(["cp", "-a", source, destination], check=True)


def lacks_record(cluster: Cluster) -> bool:
    return cluster.send_request("GET", "/v1/records/later", timeout=10)[0] == 404


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        for index in RESTORED_INDEXES:
            cluster.stop_node(index)
        copy_directories(cluster, "n", "copy")
        for index in [*RESTORED_INDEXES, LATER_INDEX]:
            cluster.start_node(index)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "the nodes are not ready"
        assert wait_until(lambda: any(LATER_INDEX in nodes for nodes in cluster.list_shard_nodes()), SETUP_TIMEOUT)
        assert not wait_until(lambda: not cluster.is_listening(), 10), "a node has stopped during the moves"
        write_all(cluster, [{"op": "put", "id": "later"}])
        for index in list(cluster.processes):
            cluster.stop_node(index, 9)
        copy_directories(cluster, "copy", "n")
        for index in RESTORED_INDEXES:
            cluster.clear_run_directory(index)
            cluster.start_node(index)
        assert wait_until(cluster.is_listening, SETUP_TIMEOUT), "the restored nodes do not listen"
        run_until_success(cluster, "resume", "--without", f"n{OLD_INDEX}")
        assert wait_until(lambda: lacks_record(cluster), 60), "the restored nodes do not serve after resume"
        cluster.start_node(OLD_INDEX if IS_CONTROL else LATER_INDEX)
        has_stopped = wait_until(lambda: not lacks_record(cluster), STOP_TIMEOUT)
    report_verdict(not has_stopped, f"n0 {'has stopped' if has_stopped else 'serves without an acknowledged record'}")

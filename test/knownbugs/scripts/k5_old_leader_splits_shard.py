"""A follower of 0.3.0 skips a split that 0.3.0 has started, so the child has no leader while another node is down.

Needs LAGBOUND_PREVIOUS_BINARY. --control upgrades that follower too."""
# Deterministic.

import json
import os
import socket
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

IDS = [f"r{i}" for i in range(200)]


class PausedSplitCluster(Cluster):
    """Its metadata leader reserves a split, and requests it only after resume_splits."""

    def get_fault_path(self, index: int, name: str) -> Path:
        return Path(self.directory, f"faults{index}", name)

    def start_node(self, index: int) -> None:
        path = self.get_fault_path(index, "faults.json")
        if not path.exists():
            path.parent.mkdir()
            path.write_text(json.dumps({"PausedFailpoint": "cluster/split-reserved"}))
        os.environ["LAGBOUND_FAULT_DIRECTORY"] = str(path.parent)
        super().start_node(index)
        del os.environ["LAGBOUND_FAULT_DIRECTORY"]

    def resume_splits(self) -> None:
        for index in range(4):
            self.get_fault_path(index, "faults.json").write_text("{}")
            if index in self.processes:
                with socket.socket(socket.AF_UNIX) as connection:
                    connection.connect(str(self.get_fault_path(index, "socket")))
                    connection.recv(1)

    def count_log_messages(self, index: int, message: str) -> int:
        return Path(self.directory, f"n{index}.log").read_text().count(message)

    def restart_node(self, index: int) -> None:
        start_count = self.count_log_messages(index, "opened the storage")
        self.stop_node(index, 9)
        self.start_node(index)
        assert wait_until(lambda: self.count_log_messages(index, "opened the storage") > start_count, 60), "no restart"


def can_read_all(index: int) -> bool:
    return all(cluster.send_request("GET", f"/v1/records/{id}", index=index)[0] == 200 for id in IDS)


if __name__ == "__main__":
    with PausedSplitCluster(os.environ["LAGBOUND_PREVIOUS_BINARY"], BASE_PORT, init_flags=["--shards", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": id} for id in IDS])
        cluster.start_node(3)
        assert wait_until(lambda: cluster.count_log_messages(3, "opened the storage"), 60), "n3 did not start"
        assert wait_until(lambda: any(cluster.get_fault_path(i, "paused").exists() for i in range(4)), 60), "no split"
        leader_name = wait_until(lambda: cluster.get_status()["shards"][0].get("leader"), 60)
        assert leader_name, "the shard has no leader"
        leader = int(leader_name[1:])
        lagging, crashed = (index for index in range(3) if index != leader)
        cluster.stop_node(lagging, 9)
        cluster.resume_splits()
        assert wait_until(lambda: cluster.count_log_messages(leader, '"split a shard"'), 60), "the split is not applied"
        assert wait_until(lambda: can_read_all(leader), 60), "the child has no leader after the split"
        cluster.stop_node(crashed, 9)
        time.sleep(1)  # The leader stores its commit index.
        for _ in range(17):  # Each start begins a segment of the Raft log, which retains 16.
            cluster.restart_node(leader)
        time.sleep(5)  # The leader truncates its log.
        cluster.start_node(lagging)
        assert wait_until(lambda: cluster.count_log_messages(lagging, "installed a snapshot"), 60), "no snapshot"
        assert not cluster.count_log_messages(lagging, '"split a shard"'), "the follower applied the split"
        cluster.binary = sys.argv[1]
        for index in [leader, 3, lagging] if "--control" in sys.argv else [leader, 3]:
            cluster.restart_node(index)
        has_bug = not wait_until(lambda: can_read_all(leader), 30)
    print("BUG: the child's records are unavailable with one node down" if has_bug else "OK: every record was read")
    exit_with_verdict(has_bug)

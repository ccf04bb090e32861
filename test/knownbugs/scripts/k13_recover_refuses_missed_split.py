"""`recover` refuses a survivor that missed splits if another survivor has one of the resulting shards.

n0 has a replica of every key. --control stops the other survivor, and names it as lost too."""

# Deterministic.
import re
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

IDS = [f"r{i}" for i in range(200)]
STABLE_SECONDS = 5
REFUSAL = re.compile(r"a split of shard \d+ was lost|no replica of shard \d+ survives")


def list_placements(cluster: Cluster) -> list[set[int]]:
    """Returns the indexes of each shard's nodes."""
    shards = cluster.get_status(1).get("shards", [])
    return [{int(replica["node"][1:]) for replica in shard["replicas"]} for shard in shards]


def find_stable_placement(cluster: Cluster) -> set[int] | None:
    """Returns the nodes of one shard, once n1 to n4 have all replicas, and none has moved for STABLE_SECONDS."""
    placements = list_placements(cluster)
    if set().union(*placements) != {1, 2, 3, 4} or any(len(nodes) != 3 for nodes in placements):
        return None
    time.sleep(STABLE_SECONDS)
    return placements[0] if list_placements(cluster) == placements else None


def run_recovery(cluster: Cluster, lost: set[int]) -> str | None:
    """Returns the command's output after a success or a REFUSAL, and None after another error."""
    command = [cluster.binary, "recover", *(f"n{index}" for index in lost), "--accept-data-loss"]
    command += ["--endpoints", cluster.get_address(0, 1)]
    result = subprocess.run(command, check=False, capture_output=True, text=True)
    return result.stdout + result.stderr if result.returncode == 0 or REFUSAL.search(result.stderr) else None


def run_scenario() -> tuple[bool, str]:
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], node_flags=["--replace-after", "4s"]) as cluster:
        write_all(cluster, [{"op": "put", "id": id} for id in IDS])
        time.sleep(2)  # n0 stores every write.
        cluster.stop_node(0)
        for index in (3, 4):
            cluster.start_node(index)
        lost = wait_until(lambda: find_stable_placement(cluster), 300)
        assert lost, f"the shards did not spread over n1 to n4: {list_placements(cluster)}"
        for index in lost:
            cluster.stop_node(index, 9)
        (other_survivor,) = cluster.processes
        cluster.start_node(0)
        assert wait_until(lambda: len(cluster.get_status().get("nodes", [])) == 5, 60), "n0 has outdated metadata"
        if "--control" in sys.argv:
            cluster.stop_node(other_survivor, 9)
            lost.add(other_survivor)
        output = wait_until(lambda: run_recovery(cluster, lost), 120)
        assert output, "the recovery neither succeeded nor refused the split"
        if refusal := REFUSAL.search(output):
            return True, f"n0 has a replica of every key, but `recover` answers: {refusal[0]}"
        assert wait_until(lambda: all(cluster.send_request("GET", f"/v1/records/{id}")[0] == 200 for id in IDS), 60)
        return False, "every record was read after the recovery"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

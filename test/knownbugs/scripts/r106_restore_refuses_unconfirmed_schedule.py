"""`restore` does not set the schedule of a backup that was made without a majority of the metadata group.

--control stops no node before the backup."""

# A move of the shard just before the nodes stop makes the backup fail, and the script then reports no violation.

import subprocess
import sys
import tempfile

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

NODE_COUNT = 5


def run_command(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [cluster.binary, *arguments, "--endpoints", cluster.get_address(min(cluster.processes), 1)]
    return subprocess.run(command, check=False, capture_output=True, text=True)


def create_backup(path: str) -> subprocess.CompletedProcess[str]:
    with Cluster(sys.argv[1], BASE_PORT, NODE_COUNT, init_flags=["--shards", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "a"}])
        schedule = {"field": "expires_at", "interval_seconds": 3600}
        assert wait_until(lambda: cluster.send_request("PUT", "/v1/expiry", schedule)[0] == 200, 120)
        assert wait_until(lambda: all(cluster.get_status(i).get("expiry") for i in range(NODE_COUNT)), 120)
        shards = wait_until(lambda: cluster.get_status().get("shards"), 120)
        assert shards, "status lists no shard"
        survivors = {int(replica["node"][1:]) for replica in shards[0]["replicas"][:2]}
        if "--control" not in sys.argv:
            for index in set(cluster.processes) - survivors:
                cluster.stop_node(index, 9)
        wait_until(lambda: cluster.send_request("GET", "/v1/records/a", index=min(survivors))[0] == 200, 30)
        return run_command(cluster, "backup", path, "--timeout", "5s")


def run_scenario(path: str) -> tuple[bool, str]:
    result = create_backup(path)
    if result.returncode != 0:
        return False, f"there is no backup to restore: {result.stderr}"
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        result = run_command(cluster, "restore", path)
        if "pass --no-expiry" in result.stderr:
            return True, result.stderr
        assert result.returncode == 0, result.stderr
        return False, f"the restored schedule is {cluster.get_status()['expiry']}"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        has_bug, summary = run_scenario(f"{directory}/backup")
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

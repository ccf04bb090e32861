"""n0 is recovered at its own address from a copy that predates an earlier recovery, and gets replacements.
The lost nodes return while n0 restarts. n0 sets its data aside, and they keep serving.

--control takes the copy after the repair of the earlier recovery."""

import glob
import os
import shutil
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import start_node_at


def recover_first_node(cluster: Cluster) -> None:
    command = [cluster.binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", cluster.get_address(0, 1)]
    assert wait_until(lambda: subprocess.run(command, check=False, capture_output=True).returncode == 0, 60)


def copy_first_node(cluster: Cluster) -> None:
    cluster.stop_node(0)
    shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
    cluster.start_node(0)
    assert cluster.wait_until_ready(), "n0 is not ready after the copy"


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        if "--control" not in sys.argv:
            copy_first_node(cluster)
        for index in (1, 2):
            cluster.stop_node(index, 9)
            shutil.rmtree(f"{cluster.directory}/n{index}")
        recover_first_node(cluster)
        for index in (1, 2):
            cluster.start_node(index)
        assert cluster.wait_until_ready(), "n1 and n2 are not ready on their new disks"
        time.sleep(5)
        if "--control" in sys.argv:
            copy_first_node(cluster)
        write_all(cluster, [{"op": "put", "id": "later"}])
        for index in range(3):
            cluster.stop_node(index)
        start_node_at(cluster, 0, "n0", "copy", [0, 1, 2])
        recover_first_node(cluster)
        write_all(cluster, [{"op": "put", "id": "last"}])
        for index in (1, 2):
            start_node_at(cluster, 3 + index, f"n{index}", f"replacement{index}", [0])
        assert cluster.wait_until_ready(), "the replacements are not ready"
        time.sleep(6)
        cluster.stop_node(0)
        for index in (1, 2):
            cluster.start_node(index)
        assert cluster.wait_until_ready(), "the lost nodes are not ready"
        time.sleep(1)
        start_node_at(cluster, 0, "n0", "copy", [0, 1, 2])
        pattern = f"{cluster.directory}/*/retired-*"
        wait_until(lambda: len(glob.glob(pattern)) == 2, 15)
        retired = sorted(path.split("/")[-2] for path in glob.glob(pattern))
        statuses = [cluster.send_request("GET", "/v1/records/last", index=index)[0] for index in range(3)]
        summary = f"a record from after the recovery gets HTTP {statuses}; set aside: {retired}"
        return 404 in statuses or "copy" in retired, summary


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

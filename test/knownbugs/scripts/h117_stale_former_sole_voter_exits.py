"""n0 returns to its directory from between a recovery and the repair, and runs purges while n1 and n2 are down.
Beside these two voters, it then exits at every start instead of setting its data aside.

--control omits the purges."""

# Deterministic.
import glob
import os
import shutil
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all, write_schema
from survivor import start_node_at


def recover_first_node(cluster: Cluster) -> None:
    command = [cluster.binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", cluster.get_address(0, 1)]
    assert wait_until(lambda: subprocess.run(command, check=False, capture_output=True).returncode == 0, 60)


def run_scenario() -> tuple[bool, str]:
    init_flags = ["--schema", write_schema({"price": "int64"})]
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT, init_flags=init_flags) as cluster:
        for index in (1, 2):
            cluster.stop_node(index, 9)
            shutil.rmtree(f"{cluster.directory}/n{index}")
        recover_first_node(cluster)
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        cluster.stop_node(0)
        # Continuing on the copy makes the original directory equivalent to a volume that is rolled back in place.
        shutil.copytree(f"{cluster.directory}/n0", f"{cluster.directory}/copy")
        start_node_at(cluster, 0, "n0", "copy", [0, 1, 2])
        if not cluster.wait_until_ready(4):
            recover_first_node(cluster)
        for index in (1, 2):
            cluster.start_node(index)
        assert cluster.wait_until_ready(), "the replacements are not ready"
        time.sleep(8)
        write_all(cluster, [{"op": "put", "id": "later"}])
        for index in range(3):
            cluster.stop_node(index)
        cluster.start_node(0)
        assert cluster.wait_until_ready(), "n0 is not ready on its outdated directory"
        for price in range(0 if "--control" in sys.argv else 20):
            assert cluster.send_request("POST", "/v1/purges", {"filter": {"price": {"lt": price}}})[0] == 200
            time.sleep(0.1)
        cluster.stop_node(0)
        for index in (1, 2):
            cluster.start_node(index)
        write_all(cluster, [{"op": "put", "id": "last"}], 1)
        pattern, exit_count = f"{cluster.directory}/n0/retired-*", 0
        while exit_count < 5 and not glob.glob(pattern):
            cluster.start_node(0)
            assert wait_until(lambda: cluster.processes[0].poll() or glob.glob(pattern), 20), "n0 keeps running"
            exit_count += cluster.processes[0].poll() is not None
        is_retired = bool(glob.glob(pattern))
        return not is_retired, f"n0 exited {exit_count} times; it set its data aside: {is_retired}"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

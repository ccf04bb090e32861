"""A waiver that has ended counts again after a restart of the process, so a later node stops a rolled-back cluster.

--control restarts no process."""
# Needs idle cores.

import subprocess
import sys
import time

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all

LATER_INDEX, OUTAGE_SECONDS = 3, 15


def start_nodes(cluster: Cluster, indexes: range, interval: float = 0) -> None:
    for index in indexes:
        cluster.start_node(index)
        time.sleep(interval)


def power_off_nodes(cluster: Cluster) -> None:
    for index in list(cluster.processes):
        cluster.stop_node(index)
        cluster.clear_run_directory(index)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "4"], node_flags=["--trust-disk"]) as cluster:
        write_all(cluster, [{"op": "put", "id": f"m{i}"} for i in range(100)])
        power_off_nodes(cluster)
        subprocess.run("for i in 0 1 2; do cp -a n$i copy$i; done", shell=True, cwd=cluster.directory, check=True)
        start_nodes(cluster, range(4))
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "the added node is not ready"
        time.sleep(14)
        power_off_nodes(cluster)
        subprocess.run(
            "for i in 0 1 2; do rm -r n$i; mv copy$i n$i; done", shell=True, cwd=cluster.directory, check=True
        )
        start_nodes(cluster, range(3), 5)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "the restored nodes are not ready"
        time.sleep(3)
        cluster.stop_node(2)
        for index in () if IS_CONTROL else (0, 1):
            cluster.stop_node(index)
            cluster.start_node(index)
        assert wait_until(cluster.count_records, SETUP_TIMEOUT), "n0 and n1 do not serve"
        cluster.start_node(LATER_INDEX)
        time.sleep(8)
        count = wait_until(cluster.count_records, OUTAGE_SECONDS)
        warnings = cluster.get_status().get("warnings")
    report_verdict(not count, f"the count is {count}, and status warns: {str(warnings)[:500]}")

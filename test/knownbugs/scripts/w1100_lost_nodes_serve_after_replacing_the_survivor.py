"""Lost nodes that had replaced the survivor of a recovery under its name serve after a reboot.

--control starts the fourth node under a new name."""
# Needs idle cores.

import sys
import time

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all

LOST_INDEXES, START_TIMEOUT = [1, 2, 3], 20

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"], node_flags=["--replace-after", "2s"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "sold"}])
        time.sleep(2)
        cluster.stop_node(0)
        if not IS_CONTROL:
            cluster.flags_by_index[3] = ["--name", "n0"]
        cluster.start_node(3)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "n3 is not ready"
        time.sleep(8)
        for index in LOST_INDEXES:
            cluster.stop_node(index)
        cluster.start_node(0)
        run_until_success(cluster, "recover", "n1", "n2", "--accept-data-loss")
        write_all(cluster, [{"op": "delete", "id": "sold"}])
        cluster.stop_node(0)
        for index in LOST_INDEXES:
            cluster.clear_run_directory(index)
            cluster.start_node(index)
        is_served = wait_until(
            lambda: cluster.send_request("GET", "/v1/records/sold", index=1)[0] == 200, START_TIMEOUT
        )
    report_verdict(bool(is_served), f"a lost node {'returns' if is_served else 'does not return'} a deleted record")

"""Before an upgrade is finalized, the loss of one of three zones stops a shard while a node there is decommissioned.

--control finalizes the upgrade first."""
# Needs idle cores.
# The kill races with the demotion that follows a promotion.

import os
import sys
import threading

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all

ZONES, SHARD_COUNT, TRIAL_COUNT, OUTAGE_SECONDS = "abca", 8, 2, 15
ADDED_INDEX, SURVIVOR_INDEX = 3, 1


def upgrade_nodes(cluster: Cluster) -> None:
    cluster.binary, cluster.node_flags = sys.argv[1], ["--postpone-finalization"]
    for index in range(cluster.node_count):
        cluster.stop_node(index)
        cluster.start_node(index)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), f"n{index} is not ready after its upgrade"
    if IS_CONTROL:
        run_until_success(cluster, "finalize-upgrade")


def run_trial() -> list[str]:
    """Returns the warnings about a lost majority, if the two other zones answer no count."""
    cluster = Cluster(os.environ["LAGBOUND_PREVIOUS_BINARY"], BASE_PORT, init_flags=["--shards", str(SHARD_COUNT)])
    cluster.flags_by_index = {index: ["--zone", zone] for index, zone in enumerate(ZONES)}
    with cluster, open(f"{cluster.directory}/n{SURVIVOR_INDEX}.log") as log:
        upgrade_nodes(cluster)
        write_all(cluster, [{"op": "put", "id": f"m{i}"} for i in range(500)])
        log.seek(0, os.SEEK_END)
        cluster.start_node(ADDED_INDEX)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "the added node is not ready"
        threading.Thread(target=lambda: cluster.run_command("decommission", "n0", index=1), daemon=True).start()

        def has_logged_four_voters() -> bool:
            return any(line.count("Learner:false") > 3 and "group=0 " not in line for line in log)

        assert wait_until(has_logged_four_voters, SETUP_TIMEOUT, interval=0.001), "no replica was promoted"
        for index in (0, ADDED_INDEX):
            cluster.processes[index].kill()
        if wait_until(lambda: cluster.count_records(SURVIVOR_INDEX), OUTAGE_SECONDS):
            return []
        return [w for w in cluster.get_status(SURVIVOR_INDEX).get("warnings", []) if "without a live majority" in w]


if __name__ == "__main__":
    for _ in range(TRIAL_COUNT):
        if warnings := run_trial():
            report_verdict(True, f"without zone a, counts failed for {OUTAGE_SECONDS} s, and status warns: {warnings}")
    report_verdict(False, f"no shard lost its majority in {TRIAL_COUNT} trials")

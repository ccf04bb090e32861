"""The loss of one of three zones stops a shard that is moving a replica within that zone.

--control kills the zone after the moves have ended."""

# The kill races with the demotion that follows a promotion.
import os
import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all

ZONES, SHARD_COUNT, TRIAL_COUNT, OUTAGE_SECONDS = "abca", 8, 2, 15
ADDED_INDEX, SURVIVOR_INDEX = 3, 1


def is_rebalanced(cluster: Cluster) -> bool:
    shard_nodes = cluster.list_shard_nodes()
    moved_count = sum(ADDED_INDEX in nodes for nodes in shard_nodes)
    return moved_count == SHARD_COUNT // 2 and all(len(nodes) == 3 for nodes in shard_nodes)


def run_trial() -> list[str]:
    """Returns the warnings about a lost majority, if the two other zones answer no count."""
    cluster = Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", str(SHARD_COUNT)])
    cluster.flags_by_index = {index: ["--zone", zone] for index, zone in enumerate(ZONES)}
    with cluster, open(f"{cluster.directory}/n{SURVIVOR_INDEX}.log") as log:
        write_all(cluster, [{"op": "put", "id": f"m{i}"} for i in range(500)])
        log.seek(0, os.SEEK_END)
        cluster.start_node(ADDED_INDEX)

        def has_logged_four_voters() -> bool:
            return any(line.count("Learner:false") > 3 and "group=0 " not in line for line in log)

        if IS_CONTROL:
            assert wait_until(lambda: is_rebalanced(cluster), SETUP_TIMEOUT), "the moves have not ended"
        else:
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

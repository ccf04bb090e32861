"""Two nodes join three in three zones, and one is down until the other votes in the metadata group. The loss of the
zone with two of the four voters then stops that group, although the fifth node returns.

--control starts the fifth node again before the zone is lost."""
# Needs idle cores.
# The kill of the fifth node races with its promotion.

import os
import sys
import time

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until

ZONES, SURVIVOR_INDEX, OUTAGE_SECONDS = "abcab", 2, 20


def count_metadata_voters(log_path: str) -> int:
    with open(log_path) as log:
        return [line.count("Learner:false") for line in log if "group=0 " in line and "Learner:" in line][-1]


if __name__ == "__main__":
    cluster = Cluster(sys.argv[1], BASE_PORT)
    cluster.flags_by_index = {index: ["--zone", zone] for index, zone in enumerate(ZONES)}
    log_path = f"{cluster.directory}/n{SURVIVOR_INDEX}.log"
    with cluster, open(log_path) as log:
        cluster.start_node(3)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "n3 is not ready"
        time.sleep(5)
        log.seek(0, os.SEEK_END)
        cluster.start_node(4)
        has_learner = wait_until(lambda: any("group=0 " in line and "Learner:true" in line for line in log), 30, 0.001)
        assert has_learner, "the metadata group has no learner after 30 s"
        cluster.stop_node(4, 9)
        assert wait_until(lambda: count_metadata_voters(log_path) == 4, 60), "the metadata group has no fourth voter"
        if IS_CONTROL:
            cluster.start_node(4)
            assert wait_until(lambda: count_metadata_voters(log_path) == 5, 60), "n4 does not vote after 60 s"
        for index in (0, 3):
            cluster.stop_node(index, 9)
        if not IS_CONTROL:
            cluster.start_node(4)
        is_changed = wait_until(
            lambda: cluster.send_request("DELETE", "/v1/indexes/price", index=SURVIVOR_INDEX)[0] == 200, OUTAGE_SECONDS
        )
        warnings = cluster.get_status(SURVIVOR_INDEX).get("warnings")
    report_verdict(not is_changed, f"a schema change {'succeeded' if is_changed else 'failed'}, with {warnings}")

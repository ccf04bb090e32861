"""A reboot of one node while another is emptied stops every shard, although all three run and two disks are intact.

--control restarts the process of n1 without a reboot."""

# Deterministic.
import shutil
import sys

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all

OUTAGE_SECONDS = 15

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "a"}])
        for index in (2, 1):
            cluster.stop_node(index)
        shutil.rmtree(f"{cluster.directory}/n2")
        if not IS_CONTROL:
            cluster.clear_run_directory(1)
        for index in (1, 2):
            cluster.start_node(index)
        assert wait_until(cluster.is_listening, SETUP_TIMEOUT), "a node has not started"
        has_bug = not wait_until(cluster.count_records, OUTAGE_SECONDS)
        if has_bug:
            run_until_success(cluster, "resume", "--without", "n2")
            assert wait_until(cluster.count_records, SETUP_TIMEOUT), "counts still fail after resume"
    report_verdict(has_bug, f"counts failed for {OUTAGE_SECONDS} s, until resume" if has_bug else "a count succeeded")

"""A healthy majority stops serving when it meets a recovered copy of its third node, also after the copy has stopped.

--control uses fork instead of recover."""

# The copy must reach the original nodes within MEETING_SECONDS.
import shutil
import sys
import time

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all

COPY_INDEX, MEETING_SECONDS, OUTAGE_SECONDS = 3, 12, 15


def start_copy(cluster: Cluster) -> None:
    directory = cluster.directory
    shutil.copytree(f"{directory}/n0", f"{directory}/n{COPY_INDEX}", ignore=shutil.ignore_patterns("reserve"))
    moved_flags = [] if IS_CONTROL else ["--moved-from", cluster.get_address(0, 2)]
    cluster.flags_by_index[COPY_INDEX] = ["--name", "n0", *moved_flags]
    cluster.start_node(COPY_INDEX)
    arguments = ["fork", "--without", "n1,n2"] if IS_CONTROL else ["recover", "n1", "n2", "--accept-data-loss"]
    run_until_success(cluster, *arguments, index=COPY_INDEX)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "a"}])
        for index in range(3):
            cluster.stop_node(index)
        start_copy(cluster)
        for index in (1, 2):
            cluster.start_node(index)
        assert wait_until(cluster.is_listening, SETUP_TIMEOUT), "a node has not started"
        time.sleep(MEETING_SECONDS)
        cluster.stop_node(COPY_INDEX, 9)
        is_serving = wait_until(lambda: cluster.count_records(1), OUTAGE_SECONDS)
        readiness = str([cluster.send_request("GET", "/readyz", index=index) for index in (1, 2)])
        has_bug = not is_serving and "the cluster was recovered" in readiness
        if has_bug:
            run_until_success(cluster, "resume", "--without", "n0", index=1)
            assert wait_until(lambda: cluster.count_records(1), SETUP_TIMEOUT), "counts still fail after resume"
    summary = f"counts failed for {OUTAGE_SECONDS} s after the copy had stopped, until resume"
    report_verdict(has_bug, summary if has_bug else f"n1 and n2 report {readiness}")

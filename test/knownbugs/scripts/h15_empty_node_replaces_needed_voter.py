"""An empty node retires its predecessor although a shard has no live majority, so the shard can stay down after
every disk returns.

Usage: python3 h15_empty_node_replaces_needed_voter.py LAGBOUND_BINARY [--control]

Of five nodes, two that share a shard stop. One starts on a file-level copy of its directory. The other starts once
on an
empty directory, as with a volume that is not mounted, and then on its intact one. With --control, the first stays
stopped
during the start on the empty directory."""

import os
import shutil
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

RECORD_COUNT = 1000


def run_scenario(cluster: Cluster, is_control: bool) -> int:
    assert not cluster.write_operations(
        [{"op": "put", "id": f"m{i}", "fields": {"price": i}} for i in range(RECORD_COUNT)]
    )
    time.sleep(3)
    observer, copied, unmounted = (
        int(replica["node"][1:]) for replica in cluster.get_status()["shards"][0]["replicas"]
    )
    copied_path, unmounted_path = f"{cluster.directory}/n{copied}", f"{cluster.directory}/n{unmounted}"
    cluster.stop_node(unmounted)
    cluster.stop_node(copied)
    os.rename(copied_path, f"{copied_path}.source")
    shutil.copytree(f"{copied_path}.source", copied_path)
    shutil.rmtree(f"{copied_path}.source")
    if not is_control:
        cluster.start_node(copied)
        assert wait_until(lambda: "copied data directory" in str(cluster.get_status(observer)["warnings"]), 20), (
            "the copy was not recognized"
        )

    os.rename(unmounted_path, f"{unmounted_path}.intact")
    cluster.start_node(unmounted)
    has_joined = wait_until(lambda: cluster.send_request("GET", "/v1/status", index=unmounted)[0] == 200, 15)
    assert cluster.send_request("POST", "/v1/count", {"consistency": "strong"}, observer)[0] == 503, (
        "every shard has a majority"
    )
    cluster.stop_node(unmounted)
    shutil.rmtree(unmounted_path)
    os.rename(f"{unmounted_path}.intact", unmounted_path)
    cluster.start_node(unmounted)
    if is_control:
        cluster.start_node(copied)

    cluster.wait_until_ready(45)
    body = cluster.send_request("POST", "/v1/count", {"consistency": "strong", "allow_partial": True}, observer)[1]
    is_retired = any(name.startswith("retired-") for name in os.listdir(unmounted_path))
    print("warnings:", cluster.get_status(observer)["warnings"])
    print(
        f"{'BUG' if has_joined else 'OK'}: the empty node joined: {has_joined}; with all 5 nodes started on their "
        f"complete data, {body['count']} of {RECORD_COUNT} records are available, "
        f"missing_shards is {body['missing_shards']}, and n{unmounted} set its intact directory aside: {is_retired}"
    )
    return int(bool(has_joined))


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=5) as started:
        exit_with_verdict(run_scenario(started, "--control" in sys.argv))

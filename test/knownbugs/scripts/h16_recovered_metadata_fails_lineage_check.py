"""After a recovery of the metadata, a former metadata voter takes its intact directory for a damaged one.

Usage: python3 h16_recovered_metadata_fails_lineage_check.py LAGBOUND [--control]
With --control the metadata gets no extra updates while n0 is down.
"""

import os
import shutil
import subprocess
import sys
import time
from typing import Any

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

UPDATE_COUNT = 150
IDS = [f"record-{i}" for i in range(200)]


def count_records(cluster: Cluster) -> Any:
    return cluster.send_request("POST", "/v1/count", {"allow_partial": True})[1].get("count")


def run_scenario(binary: str, is_control: bool) -> int:
    with Cluster(binary, BASE_PORT, node_count=5) as cluster:
        assert not cluster.write_operations([{"op": "put", "id": id} for id in IDS])
        time.sleep(1)
        cluster.stop_node(0, 9)
        time.sleep(2)
        for i in range(0 if is_control else UPDATE_COUNT):  # A running purge makes one such update a second.
            assert (
                cluster.send_request("PUT", "/v1/expiry", {"field": "expires_at", "interval_seconds": 100_000 + i}, 1)[
                    0
                ]
                == 200
            )
        # The metadata shrinks to n0, n1 and n2 at once. The shards of n4 move later.
        cluster.send_request("POST", "/v1/decommission", {"name": "n4"}, 1, timeout=5)
        for index in (1, 2):
            cluster.stop_node(index, 9)
            shutil.rmtree(f"{cluster.directory}/n{index}")
        cluster.start_node(0)
        time.sleep(5)
        subprocess.run(
            [binary, "recover", "n1", "n2", "--accept-data-loss", "--endpoints", cluster.get_address(0, 1)],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        cluster.start_node(5)  # With five members, n3 becomes a metadata voter again.
        time.sleep(15)
        assert count_records(cluster) == len(IDS), "the recovery did not keep all records"

        cluster.stop_node(3)
        cluster.start_node(3)
        time.sleep(10)
        is_retired = any(name.startswith("retired-") for name in os.listdir(f"{cluster.directory}/n3"))
        record_count = count_records(cluster)
        print("warnings:", cluster.get_status()["warnings"])
    print(
        f"{'BUG: n3 set its intact data aside' if is_retired else 'OK: n3 kept its data'} at a clean restart, and "
        f"{record_count} of {len(IDS)} records are available"
    )
    return int(is_retired)


if __name__ == "__main__":
    exit_with_verdict(run_scenario(sys.argv[1], "--control" in sys.argv[2:]))

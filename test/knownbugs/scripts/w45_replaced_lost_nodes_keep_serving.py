"""Lost nodes keep serving if they return after each has a replacement, although the moved survivor's --join names them.

--control starts no replacements."""

import glob
import os
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all
from survivor import SURVIVOR_INDEX, recover_survivor, start_node_at, start_survivor


def run_scenario() -> tuple[bool, str]:
    with Cluster(os.path.abspath(sys.argv[1]), BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "earlier"}])
        time.sleep(2)
        for index in range(3):
            cluster.stop_node(index)
        start_survivor(cluster, [1, 2])
        recover_survivor(cluster)
        write_all(cluster, [{"op": "put", "id": "later"}], SURVIVOR_INDEX)
        if "--control" not in sys.argv:
            for index in (1, 2):
                start_node_at(cluster, SURVIVOR_INDEX + index, f"n{index}", f"replacement{index}", [SURVIVOR_INDEX])
            cluster.wait_until_ready()
            time.sleep(5)
        for index in (1, 2):
            cluster.start_node(index)
        wait_until(lambda: len(glob.glob(f"{cluster.directory}/n*/retired-*")) == 2, 15)
        cluster.wait_until_ready()
        status = cluster.send_request("GET", "/v1/records/later", index=1)[0]
        return status == 404, f"a record that the survivor acknowledged gets HTTP {status} at a lost node"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

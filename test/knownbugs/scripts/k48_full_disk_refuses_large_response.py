"""On a full disk, an HTTP read whose response exceeds the request memory is UNAVAILABLE.

--control leaves the disk's space free."""

# Deterministic.

import sys

from cluster import BASE_PORT
from small_disk import SmallDiskCluster
from support import exit_with_verdict, write_all

RECORD_COUNT = 500

if __name__ == "__main__":
    ids = [str(i) for i in range(RECORD_COUNT)]
    with SmallDiskCluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": record_id, "payload": "x" * 60_000} for record_id in ids], 0, 10)
        if "--control" not in sys.argv:
            cluster.fill_disk(0)
        status, response = cluster.send_request("POST", "/v1/read", {"ids": ids})
    has_bug = "cannot be held on disk" in str(response.get("error"))
    assert has_bug or status == 200, f"the read got HTTP {status}: {response}"
    print(f"BUG: {response['error']}" if has_bug else f"OK: read {len(response['records'])} records")
    exit_with_verdict(has_bug)

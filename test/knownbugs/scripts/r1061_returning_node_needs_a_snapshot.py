"""A 128 MiB node that returns within --replace-after gets snapshots if it has missed 512,000 small log entries.

--control makes it miss 51,200."""
# Needs idle cores.
# Deterministic.

import hashlib
import itertools
import sys
from pathlib import Path

from cluster import BASE_PORT, JSON, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all

SHARD_COUNT, BATCH_COUNT = 256, 200 if IS_CONTROL else 2000


def find_id(shard_index: int) -> str:
    """The first byte of an id's digest selects one of 256 shards."""
    return next(str(i) for i in itertools.count() if hashlib.sha256(str(i).encode()).digest()[0] == shard_index)


def write_without_key() -> bool:
    """Saved results would slow the writes (R16)."""
    status, body = cluster.send_request("POST", "/v1/write", {"operations": puts})
    return status == 200 and not any(result.get("error") for result in body["results"])


if __name__ == "__main__":
    puts: list[JSON] = [{"op": "put", "id": find_id(index)} for index in range(SHARD_COUNT)]
    with Cluster(
        sys.argv[1], BASE_PORT, init_flags=["--shards", str(SHARD_COUNT)], node_flags=["--replace-after", "1h"]
    ) as cluster:
        write_all(cluster, puts)
        run_until_success(cluster, "verify")
        cluster.stop_node(2)
        for _ in range(BATCH_COUNT):
            assert wait_until(write_without_key, SETUP_TIMEOUT), "a batch failed"
        cluster.start_node(2)
        assert cluster.wait_until_ready(SETUP_TIMEOUT), "the node that returned is not ready"
        run_until_success(cluster, "verify")
        snapshot_count = Path(f"{cluster.directory}/n2.log").read_text().count("installed a snapshot")
    report_verdict(snapshot_count > 0, f"the node installed {snapshot_count} snapshots")

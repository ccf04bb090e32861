"""A damaged node with a full disk deletes its retired store before its replica is replaced.

--control leaves the disk's space free."""

import sys
from pathlib import Path

from cluster import BASE_PORT
from small_disk import SmallDiskCluster
from support import exit_with_verdict, wait_until, write_all

RECORD_COUNT, FREE_BYTES = 200, 1 << 20


def get_record_count() -> int:
    """Returns how many records n0 has."""
    nodes = wait_until(lambda: cluster.get_status().get("nodes"), 120)
    assert nodes, "n0 has no status"
    return sum(node["record_count"] for node in nodes if node["name"] == "n0")


def is_retired_store_deleted() -> bool:
    return any(directory.glob("retired-*")) and not any(directory.glob("retired-*/store"))


if __name__ == "__main__":
    with SmallDiskCluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1"]) as cluster:
        directory = Path(cluster.directory, "n0")
        write_all(cluster, [{"op": "put", "id": f"m{i}", "payload": "x" * 20_000} for i in range(RECORD_COUNT)], 0, 20)
        assert wait_until(lambda: get_record_count() == RECORD_COUNT, 120), "n0 lacks records"
        cluster.stop_node(0)
        (directory / "current/store/log/manifest").write_text("damaged")
        if "--control" not in sys.argv:
            (directory / "filler").write_bytes(bytes(cluster.get_free_bytes(0) - FREE_BYTES))
        cluster.start_node(0)
        assert wait_until(lambda: any(directory.glob("retired-*")), 120), "n0 did not set its data aside"
        wait_until(lambda: is_retired_store_deleted() or get_record_count() == RECORD_COUNT, 120)
        is_deleted, record_count = is_retired_store_deleted(), get_record_count()
    has_bug = is_deleted and record_count < RECORD_COUNT
    summary = f"n0 has {record_count} of {RECORD_COUNT} records, and has deleted its retired store: {is_deleted}"
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

"""While another program takes every byte that is freed on the disk, deletes use up the reserve and then fail.

--control leaves the disk's space free."""

# The other program races with the cleaner for the freed space.

import sys
import threading

from cluster import BASE_PORT, JSON
from small_disk import SmallDiskCluster
from support import exit_with_verdict, write_all

RECORD_COUNT, BATCH_SIZE, DELETE_TIMEOUT = 100_000, 1000, 20


def keep_disk_full(cluster: SmallDiskCluster, is_done: threading.Event) -> None:
    while "--control" not in sys.argv and not is_done.wait(0.005):
        cluster.fill_disk(0)


if __name__ == "__main__":
    ids = [f"{i:0256}" for i in range(RECORD_COUNT)]
    errors: list[JSON] = []
    with SmallDiskCluster(sys.argv[1], BASE_PORT, 1, memory_mib=512, init_flags=["--replicas", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": record_id} for record_id in ids])
        is_done = threading.Event()
        filler = threading.Thread(target=keep_disk_full, args=(cluster, is_done), daemon=True)
        filler.start()
        for start in range(0, RECORD_COUNT, BATCH_SIZE):
            deletes: list[JSON] = [{"op": "delete", "id": record_id} for record_id in ids[start : start + BATCH_SIZE]]
            if errors := cluster.write_operations(deletes, timeout=DELETE_TIMEOUT):
                break
        is_done.set()
        filler.join()
    print(f"BUG: a delete failed after {start} others: {errors[0]}" if errors else "OK: all deletes succeeded")
    exit_with_verdict(bool(errors))

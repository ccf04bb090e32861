"""A node that is down for seconds needs a snapshot once the log that it misses exceeds a quarter of its peers' disks,
although they have far more than 15% free.

--control writes a fifth as much."""

# Whether the log is trimmed before the node returns depends on the speed of the machine.

import sys
import time
from pathlib import Path

from cluster import BASE_PORT, JSON
from small_disk import DISK_MIB, SmallDiskCluster
from support import exit_with_verdict, write_all

BATCH_COUNT = 300

if __name__ == "__main__":
    batch: list[JSON] = [{"op": "put", "id": str(i), "payload": "x" * 50_000} for i in range(10)]
    free_fraction = 1.0
    with SmallDiskCluster(sys.argv[1], BASE_PORT) as cluster:
        write_all(cluster, batch)
        cluster.stop_node(2)
        for _ in range(BATCH_COUNT // 5 if "--control" in sys.argv else BATCH_COUNT):
            write_all(cluster, batch)
            free_fraction = min(free_fraction, *(cluster.get_free_bytes(i) / (DISK_MIB << 20) for i in (0, 1)))
            time.sleep(0.1)  # The cleaner frees the overwritten records.
        cluster.start_node(2)
        assert cluster.wait_until_ready(120), "n2 is not ready 120 s after its return"
        snapshot_count = Path(f"{cluster.directory}/n2.log").read_text().count("installed a snapshot")
    has_bug = snapshot_count > 0 and free_fraction > 0.15
    print(f"{'BUG' if has_bug else 'OK'}: {snapshot_count} snapshots, with at least {free_fraction:.0%} free")
    exit_with_verdict(has_bug)

"""With five replicas, a node that reboots during the copy of its replica waits for a down node, while three serve.

--control reboots it after the copy."""

# The reboot races with the copy, which takes about 8 s.
import shutil
import sys
import time
from pathlib import Path

from cluster import BASE_PORT, SETUP_TIMEOUT, Cluster
from support import IS_CONTROL, report_verdict, wait_until, write_all

WAIT_SECONDS = 20

if __name__ == "__main__":
    init_flags, node_flags = ["--replicas", "5", "--shards", "1"], ["--snapshot-rate", "1MiB"]
    with Cluster(sys.argv[1], BASE_PORT, node_count=5, init_flags=init_flags, node_flags=node_flags) as cluster:
        payload = {"text": "x" * 20_000}
        write_all(cluster, [{"op": "put", "id": f"m{i}", "payload": payload} for i in range(400)], batch_size=20)
        for index in (3, 4):
            cluster.stop_node(index, 9)
        shutil.rmtree(f"{cluster.directory}/n3")
        log_path = Path(cluster.directory) / "n3.log"
        log_path.unlink()
        cluster.start_node(3)
        assert wait_until(lambda: "joined the cluster" in log_path.read_text(), SETUP_TIMEOUT), "n3 has not joined"
        time.sleep(2)
        assert not IS_CONTROL or cluster.wait_until_ready(SETUP_TIMEOUT), "n3 has not copied its replica"
        cluster.stop_node(3, 9)
        cluster.clear_run_directory(3)
        cluster.start_node(3)
        assert wait_until(cluster.count_records, SETUP_TIMEOUT), "n0, n1 and n2 do not serve"
        cluster.wait_until_ready(WAIT_SECONDS)
        readiness = str(cluster.send_request("GET", "/readyz", index=3))
    report_verdict("waits for n4" in readiness, f"after its reboot, n3 reports {readiness}")

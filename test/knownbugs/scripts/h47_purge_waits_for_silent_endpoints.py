"""With 2 of 5 nodes paused, `purge` can time out before it tries a running node. --control kills those nodes."""

import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

ATTEMPT_COUNT = 40  # A command starts at a random endpoint.


def run_purge(cluster: Cluster, indexes: range, seller: str) -> subprocess.CompletedProcess[str]:
    endpoints = ",".join(cluster.get_address(index, 1) for index in indexes)
    arguments = [cluster.binary, "purge", "--filter", f'{{"seller": "{seller}"}}', "--endpoints", endpoints]
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=5, init_flags=["--replicas", "5"]) as cluster:
        for index in range(2):
            cluster.processes[index].send_signal(signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP)
        assert wait_until(lambda: run_purge(cluster, range(2, 5), "s").returncode == 0, 60), "the majority is down"
        with ThreadPoolExecutor(ATTEMPT_COUNT) as executor:
            futures = []
            for attempt in range(ATTEMPT_COUNT):
                futures.append(executor.submit(run_purge, cluster, range(5), f"s{attempt}"))
                time.sleep(0.2)
        errors = [future.result().stderr.strip() for future in futures if future.result().returncode]
    print(f"{'BUG' if errors else 'OK'}: {len(errors)} of {ATTEMPT_COUNT} purges failed: {errors[:1]}")
    exit_with_verdict(len(errors))

"""A copy of a node's directory that starts while the original's machine is paused takes over, and the original sets
its data aside.

--control does not pause the original."""

import glob
import os
import signal
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv


def run_scenario() -> tuple[bool, str]:
    with Cluster(BINARY, BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": f"m{i}", "fields": {"price": i}} for i in range(300)])
        time.sleep(5)
        original = cluster.processes[2]
        if not IS_CONTROL:
            original.send_signal(signal.SIGSTOP)
            rule = f"type filter hook output priority 0; tcp dport {BASE_PORT + 22} drop;"
            subprocess.run(["nft", f"table inet paused {{ chain output {{ {rule} }}; }}"], check=True)
        start = time.time()
        subprocess.run(["cp", "-a", f"{cluster.directory}/n2", f"{cluster.directory}/copy"], check=True)
        with open(f"{cluster.directory}/copy.log", "ab") as log:
            copy = cluster.processes[3] = subprocess.Popen(
                [
                    BINARY,
                    "node",
                    "--name",
                    "n2",
                    "--data-dir",
                    f"{cluster.directory}/copy",
                    "--memory-limit",
                    "128MiB",
                    "--join",
                    cluster.get_address(0, 2),
                    "--http-addr",
                    cluster.get_address(3, 0),
                    "--grpc-addr",
                    cluster.get_address(3, 1),
                    "--peer-addr",
                    cluster.get_address(3, 2),
                ],
                stdout=log,
                stderr=log,
            )

        def is_ready(index: int) -> bool:
            return cluster.send_request("GET", "/readyz", index=index, timeout=1)[0] == 200

        wait_until(lambda: copy.poll() is not None or is_ready(3), 30)
        pause = 0 if IS_CONTROL else time.time() - start
        write_all(cluster, [{"op": "put", "id": f"later{i}", "fields": {"price": i}} for i in range(30)])
        if not IS_CONTROL:
            subprocess.run(["nft", "delete table inet paused"], check=True)
        original.send_signal(signal.SIGCONT)

        def count_retired() -> int:
            return len(glob.glob(f"{cluster.directory}/n2/retired-*"))

        wait_until(count_retired, 20)
        time.sleep(10)
        records = wait_until(
            lambda: cluster.send_request("POST", "/v1/read", {"ids": [f"m{i}" for i in range(300)]})[1].get("records"),
            30,
        )
        assert records, "the records are unreadable"
        return count_retired() > 0, (
            f"after a pause of {pause:.1f} s the original has {count_retired()} retired directories (ready "
            f"{is_ready(2)}, exit status {original.poll()}); "
            f"the copy has ready {is_ready(3)}, exit status {copy.poll()}; {records.count(None)} of 300 records are "
            f"absent"
        )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

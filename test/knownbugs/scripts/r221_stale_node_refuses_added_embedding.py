"""A node that has missed the drop and the addition of an embedding's name refuses valid requests as invalid.

--control omits the drop."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

RECORD_COUNT = 20


def change_embedding(cluster: Cluster, method: str) -> None:
    body = {"dimensions": 2} if method == "PUT" else None
    is_changed = wait_until(lambda: cluster.send_request(method, "/v1/embeddings/image", body)[0] == 200, 60)
    assert is_changed, f"{method} of the embedding did not succeed within 60 s"


def run_scenario() -> tuple[bool, str]:
    with Cluster(sys.argv[1], BASE_PORT) as cluster, ThreadPoolExecutor(RECORD_COUNT) as executor:
        change_embedding(cluster, "PUT")
        write_all(cluster, [{"op": "put", "id": f"m{i}", "embeddings": {"image": [1, 1]}} for i in range(RECORD_COUNT)])
        cluster.processes[2].send_signal(signal.SIGSTOP)
        if "--control" not in sys.argv:
            change_embedding(cluster, "DELETE")
        change_embedding(cluster, "PUT")
        patch = {"embeddings": {"image": [2, 2]}}
        futures = [
            executor.submit(cluster.send_request, "PATCH", f"/v1/records/m{i}", patch, index=2)
            for i in range(RECORD_COUNT)
        ]
        time.sleep(0.3)
        cluster.processes[2].send_signal(signal.SIGCONT)
        refused_count = sum(future.result()[0] == 400 for future in futures)
        return refused_count > 0, f"{refused_count} of {RECORD_COUNT} valid patches got INVALID_ARGUMENT"


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

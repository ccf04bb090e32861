"""Under a low limit on open files, the tables of saved results use up the descriptors, and the node cannot restart.

--control sends the same writes without idempotency keys."""

import json
import shlex
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

DESCRIPTOR_LIMIT, BATCH_COUNT = 80, 7000
BODY = json.dumps({"operations": [{"op": "put", "id": str(i)} for i in range(400)]}).encode()


def write_batch(cluster: Cluster, batch_index: int) -> bool:
    headers = {} if "--control" in sys.argv else {"Idempotency-Key": f"batch{batch_index}"}
    status, response = cluster.send_request("POST", "/v1/write", BODY, timeout=5, headers=headers)
    return status == 200 and not any("error" in result for result in response["results"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        wrapper = Path(directory, "lagbound")
        wrapper.write_text(f'#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec {shlex.quote(sys.argv[1])} "$@"\n')
        wrapper.chmod(0o755)
        with Cluster(str(wrapper), BASE_PORT, 1, 256, init_flags=["--replicas", "1", "--shards", "64"]) as cluster:
            with ThreadPoolExecutor(10) as pool:
                success_count = sum(pool.map(lambda i: write_batch(cluster, i), range(BATCH_COUNT)))
            cluster.stop_node(0, 9)
            cluster.start_node(0)
            has_bug = not wait_until(lambda: write_batch(cluster, BATCH_COUNT), 20)
            log = Path(cluster.directory, "n0.log").read_text()
    assert not has_bug or "too many open files" in log, f"the node failed for another reason: {log[-1000:]}"
    print(f"{'BUG' if has_bug else 'OK'}: after {success_count} batches and a restart: {log.splitlines()[-1][:300]}")
    exit_with_verdict(has_bug)

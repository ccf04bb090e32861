"""A proxy holds a put without Lagbound-Call-Start until its key has expired. It then restores a deleted record.

The fault build runs the clock of saved results 200 times as fast. --control leaves it at its normal rate."""
# Deterministic.

import os
import sys
import time
from functools import partial

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until

TIME_FACTOR = 200
HOLD_SECONDS = 20 * 60 / TIME_FACTOR


if __name__ == "__main__":
    os.environ["LAGBOUND_LOGGED_TIME_FACTOR"] = "1" if "--control" in sys.argv else str(TIME_FACTOR)
    binary = os.environ["LAGBOUND_FAULTS_BINARY"]
    with Cluster(binary, BASE_PORT, node_count=1, init_flags=["--replicas", "1", "--shards", "1"]) as cluster:
        send_attempt = partial(cluster.send_request, "PUT", "/v1/records/a", {}, headers={"Idempotency-Key": "key"})
        assert wait_until(lambda: send_attempt()[0] == 200, 60), "the client's retry failed"
        assert not cluster.write_operations([{"op": "delete", "id": "a"}])
        for _ in range(20):
            time.sleep(HOLD_SECONDS / 20)
            assert not cluster.write_operations([{"op": "put", "id": "other"}])
        send_attempt()  # The proxy delivers the first attempt.
        is_restored = cluster.send_request("GET", "/v1/records/a")[0] == 200
    print(f"{'BUG' if is_restored else 'OK'}: the deleted record {'exists again' if is_restored else 'is absent'}")
    exit_with_verdict(is_restored)

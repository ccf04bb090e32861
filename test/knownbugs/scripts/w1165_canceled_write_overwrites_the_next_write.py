"""After a short pause of a leader, a combined write that its caller has abandoned replaces that caller's next write.

The writes go over HTTP to a follower. --control runs release 0.6.0, which combines no writes."""
# Needs idle cores.

import json
import os
import signal
import sys
import time
import uuid
from http.client import HTTPConnection

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, read_record, report_verdict, wait_for_leader

OLD_PRICE, NEW_PRICE = 1, 2
WRITER_COUNT, ROUND_COUNT, WAIT_SECONDS = 192, 20, 0.2
# A node that resumes also applies some abandoned writes that were not combined.
MAX_OVERWRITTEN_SHARE = 0.3


def send_puts(address: str, record_ids: list[str], price: int) -> list[HTTPConnection]:
    """Sends each put on its own connection, and reads no response."""
    connections = [HTTPConnection(address, timeout=20) for _ in record_ids]
    for connection in connections:
        connection.connect()
    body = json.dumps({"fields": {"price": price}})
    for connection, record_id in zip(connections, record_ids):
        connection.request("PUT", f"/v1/records/{record_id}", body, {"Idempotency-Key": str(uuid.uuid4())})
    return connections


def read_status(connection: HTTPConnection) -> int:
    status = connection.getresponse().status
    connection.close()
    return status


def run_round(cluster: Cluster, round_index: int) -> list[str]:
    """Abandons half of the puts while the leader is paused. Returns the ids whose next put was acknowledged."""
    leader_index = wait_for_leader(cluster)
    leader, address = cluster.processes[leader_index], cluster.get_address((leader_index + 1) % 3, 0)
    record_ids = [f"{round_index}-{index}" for index in range(WRITER_COUNT)]
    leader.send_signal(signal.SIGSTOP)
    old_puts = send_puts(address, record_ids, OLD_PRICE)
    time.sleep(WAIT_SECONDS)
    for connection in old_puts[::2]:
        connection.close()
    new_puts = send_puts(address, record_ids[::2], NEW_PRICE)
    time.sleep(WAIT_SECONDS)
    leader.send_signal(signal.SIGCONT)
    for connection in old_puts[1::2]:
        read_status(connection)
    return [record_id for record_id, connection in zip(record_ids[::2], new_puts) if read_status(connection) == 200]


if __name__ == "__main__":
    binary = os.environ["LAGBOUND_PREVIOUS_BINARY"] if IS_CONTROL else sys.argv[1]
    with Cluster(binary, BASE_PORT, 3, 256, ["--shards", "1"]) as cluster:
        record_ids = [record_id for index in range(ROUND_COUNT) for record_id in run_round(cluster, index)]
        assert record_ids, "no put of NEW_PRICE was acknowledged"
        prices = [read_record(cluster, record_id)[1]["fields"]["price"] for record_id in record_ids]
    overwritten_count = prices.count(OLD_PRICE)
    report_verdict(
        overwritten_count > MAX_OVERWRITTEN_SHARE * len(prices),
        f"{overwritten_count} of {len(prices)} later writes were overwritten",
    )

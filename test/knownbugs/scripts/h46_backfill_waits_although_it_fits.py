"""A waiting backfill does not start again after edits that make its index fit.

A node with less memory misses `index add`, so its backfill waits. All lists then get the same keywords, of the former
length. --unsampled instead deletes all records with a list, none of which is among the 1,024 lowest keys.
--control restarts the node after those writes."""
# Deterministic.

import hashlib
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

RECORD_COUNT, LIST_RECORD_COUNT, LIST_LENGTH = 5000, 3000, 30


def is_consistent(cluster: Cluster) -> bool:
    return bool(cluster.send_request("POST", "/v1/verify", {})[1].get("consistent"))


def add_index(cluster: Cluster) -> None:
    status, body = cluster.send_request("PUT", "/v1/indexes/photos", {"type": "keyword_list"})
    assert status == 200, body
    assert wait_until(lambda: all(index["state"] == "ready" for index in cluster.get_status()["indexes"]), 60)


def generate_fields(record_id: str) -> dict[str, list[str]]:
    return {"photos": [f"{record_id}/{index}".ljust(250, "x") for index in range(LIST_LENGTH)]}


def run_scenario(cluster: Cluster, is_unsampled: bool, is_control: bool) -> bool:
    ids = [f"m{index}" for index in range(RECORD_COUNT)]
    if is_unsampled:
        ids.sort(key=lambda record_id: hashlib.sha256(record_id.encode()).digest(), reverse=True)
    list_ids, other_ids = ids[:LIST_RECORD_COUNT], ids[LIST_RECORD_COUNT:]
    add_index(cluster)
    assert cluster.send_request("DELETE", "/v1/indexes/photos")[0] == 200
    write_all(cluster, [{"op": "put", "id": record_id} for record_id in other_ids])
    puts = [{"op": "put", "id": record_id, "fields": generate_fields(record_id)} for record_id in list_ids]
    write_all(cluster, puts, batch_size=100)
    assert wait_until(lambda: is_consistent(cluster), 60), "verify fails after the load"
    cluster.stop_node(2)
    add_index(cluster)
    cluster.memory_mib = 128
    cluster.start_node(2)
    assert cluster.wait_until_ready(), "n2 is not ready after its restart"
    time.sleep(5)
    assert not is_consistent(cluster), "the backfill does not wait"
    if is_unsampled:
        write_all(cluster, [{"op": "delete", "id": record_id} for record_id in list_ids], batch_size=100)
    else:
        write_all(cluster, [{**put, "fields": generate_fields("shared")} for put in puts], batch_size=100)
    if is_control:
        time.sleep(5)
        cluster.stop_node(2)
        cluster.start_node(2)
    if wait_until(lambda: is_consistent(cluster), 20):
        print("OK: the backfill has finished")
        return False
    print("BUG: 20 s after the index shrank to at most 30 keywords:", cluster.get_status()["warnings"])
    return True


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=256) as started_cluster:
        has_bug = run_scenario(started_cluster, "--unsampled" in sys.argv, "--control" in sys.argv)
    exit_with_verdict(has_bug)

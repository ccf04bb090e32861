"""After a full node's capacity has risen, a create gets CAPACITY_EXCEEDED although status reports room on every node.

--control waits 2.5 s between the status and the create."""

import sys
import time
import uuid

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, wait_until, write_schema

ROUND_COUNT, FIELD_COUNT, MIN_FREE_RECORD_COUNT = 5, 60, 2


def create_records(count: int) -> list[JSON]:
    errors = cluster.write_operations([{"op": "put", "id": str(uuid.uuid4())} for _ in range(count)])
    assert all(error["code"] == "CAPACITY_EXCEEDED" for error in errors), errors[0]
    return errors


def has_free_capacity() -> bool:
    free_counts = [int(node["record_capacity"]) - int(node["record_count"]) for node in cluster.get_status()["nodes"]]
    return min(free_counts) >= MIN_FREE_RECORD_COUNT


if __name__ == "__main__":
    schema_path = write_schema({f"field{i}": "int64" for i in range(FIELD_COUNT)})
    delays = []
    with Cluster(sys.argv[1], BASE_PORT, init_flags=["--shards", "1", "--schema", schema_path]) as cluster:
        for round_index in range(ROUND_COUNT):
            while not create_records(1000):
                pass
            time.sleep(3 + round_index / ROUND_COUNT)  # The leader returns to its idle poll interval.
            for field_index in range(8 * round_index, 8 * round_index + 8):
                status, body = cluster.send_request("DELETE", f"/v1/indexes/field{field_index}")
                assert status == 200, body
            assert wait_until(has_free_capacity, 30), "the dropped index has freed no capacity"
            time.sleep(2.5 if "--control" in sys.argv else 0)
            start = time.time()
            if errors := create_records(1):
                assert wait_until(lambda: not create_records(1), 30), errors[0]
                delays.append(time.time() - start)
                print(errors[0]["message"])
    summary = f"{len(delays)} of {ROUND_COUNT} creates were refused, for up to {max(delays, default=0):.1f} s"
    print(("BUG: " if delays else "OK: ") + summary)
    exit_with_verdict(len(delays))

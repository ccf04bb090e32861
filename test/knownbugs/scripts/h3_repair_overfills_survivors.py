"""The repair after one lost node overfills the index of every survivor, if records have keywords.

Usage: python3 h3_repair_overfills_survivors.py LAGBOUND_BINARY [--control]
Four nodes are loaded to 70% of the record_capacity that status reports, and one is killed.
--control loads records without keywords to the same 70%.
"""

import collections
import itertools
import json
import random
import sys
import tempfile
import time

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict

FILL_SHARE, BATCH_SIZE, OBSERVATION_SECONDS = 0.70, 250, 45
TAGS = [f"tag{i}" for i in range(2000)]


def new_put(number: int) -> JSON:
    fields = {"price": number} | ({} if "--control" in sys.argv else {"tags": random.sample(TAGS, 30)})
    return {
        "op": "put",
        "id": f"m{number}",
        "fields": fields,
        "embedding": [value - 127.5 for value in random.randbytes(64)],
    }


def main() -> int:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema:
        json.dump({"fields": {"price": "int64", "tags": "keyword_list"}}, schema)
        schema.flush()
        with Cluster(
            sys.argv[1],
            BASE_PORT,
            node_count=4,
            init_flags=["--schema", schema.name],
            node_flags=["--replace-after", "10s"],
        ) as cluster:
            for start in itertools.count(0, BATCH_SIZE):
                nodes = cluster.get_status()["nodes"]
                if any(node["record_count"] > FILL_SHARE * node["record_capacity"] for node in nodes):
                    break
                errors = cluster.write_operations([new_put(number) for number in range(start, start + BATCH_SIZE)])
                assert not errors, errors[0]
                cluster.send_request("POST", "/v1/count", {})
            print(
                "records and capacity before the fault:",
                [(node["record_count"], node["record_capacity"]) for node in nodes],
                "warnings:",
                cluster.get_status()["warnings"],
            )
            cluster.stop_node(3, 9)
            time.sleep(OBSERVATION_SECONDS)
            status = cluster.get_status()
            print("after it:", [(node["record_count"], node["record_capacity"]) for node in status["nodes"]])
            readiness = [cluster.send_request("GET", "/readyz", index=index) for index in range(3)]
            overfull_count = sum("exceed the index memory" in str(response) for _, response in readiness)
            creates = collections.Counter(
                cluster.send_request("PUT", f"/v1/records/new{i}", {"fields": {"price": 1}})[0] for i in range(100)
            )
            print(
                f"{'BUG' if overfull_count else 'OK'}: {OBSERVATION_SECONDS} s after one node was killed, the records "
                f"of {overfull_count} of 3 "
                f"survivors exceed their index memory; /readyz is {[code for code, _ in readiness]}; statuses of 100 "
                f"creates: {dict(creates)}"
            )
            return int(overfull_count > 0)


if __name__ == "__main__":
    exit_with_verdict(main())

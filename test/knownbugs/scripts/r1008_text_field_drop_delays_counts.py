"""After the drop of one of two text fields, a count with a text waits until the field's terms are removed.

--control drops an index of another type."""
# Needs idle cores.

import random
import sys
import time

from cluster import BASE_PORT, JSON, Cluster
from support import IS_CONTROL, report_verdict, run_until_success, wait_until, write_all, write_schema

RECORD_COUNT, WORD_COUNT, MAX_WAIT_SECONDS = 200_000, 200, 1
WORDS = [f"w{i}" for i in range(50_000)]


def count_coats(cluster: Cluster) -> int | None:
    return cluster.send_request("POST", "/v1/count", {"filter": {"$text": "coat"}})[1].get("count")


if __name__ == "__main__":
    schema = write_schema({"title": "text", "notes": "text", "price": "int64"})
    flags = ["--replicas", "1", "--shards", "1", "--dimensions", "2", "--schema", schema]
    with Cluster(sys.argv[1], BASE_PORT, 1, 1024, flags) as cluster:
        puts: list[JSON] = [
            {
                "op": "put",
                "id": f"m{i}",
                "fields": {"title": "coat", "notes": " ".join(random.sample(WORDS, WORD_COUNT))},
            }
            for i in range(RECORD_COUNT)
        ]
        write_all(cluster, puts)
        assert wait_until(lambda: count_coats(cluster) == RECORD_COUNT, 60), "the records are not indexed after 60 s"
        run_until_success(cluster, "index", "drop", "price" if IS_CONTROL else "notes")
        start_time = time.time()
        assert wait_until(lambda: count_coats(cluster) == RECORD_COUNT, 180), "no count succeeds for 180 s"
        seconds = time.time() - start_time
    report_verdict(seconds > MAX_WAIT_SECONDS, f"the first count succeeded {seconds:.1f} s after the drop")

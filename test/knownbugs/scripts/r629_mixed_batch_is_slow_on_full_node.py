"""A full node takes seconds for a batch with long lists that alternates creates with puts of stored records.
Python then reports an unknown outcome instead of a capacity error.

--control sends only creates."""

import collections
import sys

import lagbound

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_schema

FIELDS = {f"list{index}": [chr(65 + element % 26) for element in range(64)] for index in range(10)}

if __name__ == "__main__":
    flags = ["--replicas", "1", "--shards", "4", "--schema", write_schema(dict.fromkeys(FIELDS, "keyword_list"))]
    with Cluster(sys.argv[1], BASE_PORT, 1, 128, flags) as cluster:
        for start in range(0, 50_000, 100):
            puts = [{"op": "put", "id": f"m{index}", "fields": FIELDS} for index in range(start, start + 100)]
            if len(errors := cluster.write_operations(puts)) == len(puts):
                break
        assert len(errors) == len(puts) and errors[0]["code"] == "CAPACITY_EXCEEDED", errors[:1]
        ids = [f"n{index}" if index % 10 or "--control" in sys.argv else f"m{index}" for index in range(1000)]
        client = lagbound.Client(cluster.get_address(0, 0))
        results = client.write([lagbound.Put(record_id, fields=FIELDS) for record_id in ids], raise_on_error=False)
    counts = collections.Counter(result.error.code if result.error else "applied" for result in results)
    has_bug = counts["OUTCOME_UNKNOWN"] > 0
    print(f"{'BUG' if has_bug else 'OK'}: {dict(counts)}")
    exit_with_verdict(has_bug)

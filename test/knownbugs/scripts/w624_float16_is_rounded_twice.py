"""A float64 in a float16 embedding is rounded to float32 first, so it can miss the nearest float16.

--control writes a value that is exact in float32."""

# Deterministic.
import json
import sys
import tempfile

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    value = 2049.5 if "--control" in sys.argv else 2049.0000001
    with tempfile.NamedTemporaryFile("w", suffix=".json") as schema_file:
        json.dump({"dimensions": 1, "element_type": "float16"}, schema_file)
        schema_file.flush()
        flags = ["--replicas", "1", "--schema", schema_file.name]
        with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=flags) as cluster:
            assert not cluster.write_operations([{"op": "put", "id": "m1", "embedding": [value]}])
            stored = cluster.send_request("GET", "/v1/records/m1")[1]["embedding"]
    has_bug = stored != [2050]
    print(f"{'BUG' if has_bug else 'OK'}: {value} is stored as {stored}, expected [2050]")
    exit_with_verdict(has_bug)

"""Import rejects the text partition 2.0, although pandas' metadata gives the type large_string[pyarrow].

--control uses the type str."""
# Deterministic.

import importlib
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    pandas = importlib.import_module("pandas")  # It has no type stubs.
    expected = {"category": "2.0"}
    dtype = "str" if "--control" in sys.argv else "large_string[pyarrow]"
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        path = f"{cluster.directory}/listings"
        pandas.DataFrame([{"id": "a", **expected}], dtype=dtype).to_parquet(path, partition_cols=["category"])
        command = [sys.argv[1], "import", path, "--endpoints", cluster.get_address(0, 1)]
        subprocess.run(command, timeout=50, check="--control" in sys.argv)
        actual = cluster.send_request("GET", "/v1/records/a")[1].get("fields")
    print(f"{'OK' if actual == expected else 'BUG'}: fields is {actual!r}, expected {expected!r}")
    exit_with_verdict(actual != expected)

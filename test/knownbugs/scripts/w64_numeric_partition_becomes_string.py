"""Import stores a numeric partition in --payload-columns as a string, although pandas recorded its type.

--control writes the same columns without partitions."""
# Deterministic.

import importlib
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    pandas = importlib.import_module("pandas")  # It has no type stubs.
    expected = {"year": 2024, "rating": 4.5, "sold": False}
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        path = f"{cluster.directory}/listings.parquet"
        partition_columns = None if "--control" in sys.argv else list(expected)
        pandas.DataFrame([{"id": "a", **expected}]).to_parquet(path, partition_cols=partition_columns)
        command = [sys.argv[1], "import", path, "--endpoints", cluster.get_address(0, 1)]
        subprocess.run([*command, "--payload-columns", ",".join(expected)], timeout=50, check=True)
        actual = cluster.send_request("GET", "/v1/records/a")[1]["payload"]
    print(f"{'OK' if actual == expected else 'BUG'}: the payload is {actual!r}, expected {expected!r}")
    exit_with_verdict(actual != expected)

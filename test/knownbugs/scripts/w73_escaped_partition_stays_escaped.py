"""Import keeps the escapes of a Hive partition that holds a file of fastparquet, which did not name the directory.

--control keeps pyarrow's name in the footer."""
# Deterministic.

import importlib
import subprocess
import sys
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    pandas = importlib.import_module("pandas")  # It has no type stubs.
    expected = "AC/DC Shop"
    content = pandas.DataFrame({"id": ["a"]}).to_parquet()
    if "--control" not in sys.argv:
        # The test environment lacks fastparquet. Both values of created_by have the same length.
        content = content.replace(b"parquet-cpp-arrow", b"fastparquet".ljust(17))
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        path = Path(cluster.directory, "listings")
        partition = path / "seller=AC%2FDC%20Shop"
        partition.mkdir(parents=True)
        (partition / "part.0.parquet").write_bytes(content)
        command = [sys.argv[1], "import", str(path), "--endpoints", cluster.get_address(0, 1)]
        subprocess.run(command, timeout=50, check=True)
        actual = cluster.send_request("GET", "/v1/records/a")[1]["fields"]["seller"]
    print(f"{'OK' if actual == expected else 'BUG'}: the seller is {actual!r}, expected {expected!r}")
    exit_with_verdict(actual != expected)

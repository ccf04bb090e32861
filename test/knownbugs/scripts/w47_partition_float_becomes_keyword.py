"""pandas partitions by an integer column with a missing value. Import stores the floats in the paths as keywords.

--control writes the same data frame without partitions."""
# Deterministic.

import importlib
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    pandas = importlib.import_module("pandas")  # It has no type stubs.
    frame = pandas.DataFrame({"id": ["a", "b"], "seller": [4006381333931, None]})
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        path = f"{cluster.directory}/listings.parquet"
        frame.to_parquet(path, partition_cols=None if "--control" in sys.argv else ["seller"])
        command = [sys.argv[1], "import", path, "--endpoints", cluster.get_address(0, 1)]
        exit_status = subprocess.run(command, timeout=50, check=False).returncode
        assert cluster.send_request("GET", "/v1/records/b")[0] == 200, "record b was not imported"
        seller = cluster.send_request("GET", "/v1/records/a")[1].get("fields", {}).get("seller")
    is_rejected = seller is None and exit_status != 0
    has_bug = seller != "4006381333931" and not is_rejected
    print(f"{'BUG' if has_bug else 'OK'}: record a has the seller {seller!r}, expected '4006381333931' or a rejection")
    exit_with_verdict(has_bug)

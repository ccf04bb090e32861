"""Import stores a partition of timedelta objects from pandas as microseconds, although it refuses durations.

--control keeps the type timedelta64."""

# Deterministic.
import subprocess
import sys

import pandas as pd  # type: ignore[import-untyped]

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_schema

if __name__ == "__main__":
    frame = pd.DataFrame({"id": ["m1"], "duration": pd.to_timedelta(["1D"])})
    if "--control" not in sys.argv:
        frame = frame.astype(object)
    init_flags = ["--replicas", "1", "--schema", write_schema({"duration": "int64"})]
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=init_flags) as cluster:
        path = f"{cluster.directory}/input"
        frame.to_parquet(path, partition_cols=["duration"])
        subprocess.run([cluster.binary, "import", path, "--endpoints", cluster.get_address(0, 1)], check=False)
        status, record = cluster.send_request("GET", "/v1/records/m1")
    has_bug = status == 200
    print(f"{'BUG' if has_bug else 'OK'}: a read of m1 returned {record}")
    exit_with_verdict(has_bug)

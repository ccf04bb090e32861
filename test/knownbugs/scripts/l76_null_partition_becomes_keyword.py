"""DuckDB 1.4 writes a null partition as seller=NULL. Import overwrites the stored seller with the text NULL.

--control uses Hive's name for the null partition."""
# Deterministic.

import importlib
import os
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

if __name__ == "__main__":
    pandas = importlib.import_module("pandas")  # It has no type stubs.
    partition = "seller=__HIVE_DEFAULT_PARTITION__" if "--control" in sys.argv else "seller=NULL"
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "a", "fields": {"seller": "s77"}}])
        path = f"{cluster.directory}/listings"
        os.makedirs(f"{path}/{partition}")
        pandas.DataFrame({"id": ["a"]}).to_parquet(f"{path}/{partition}/data_0.parquet")
        command = [sys.argv[1], "import", path, "--endpoints", cluster.get_address(0, 1)]
        subprocess.run(command, timeout=50, check="--control" in sys.argv)
        seller = cluster.send_request("GET", "/v1/records/a")[1]["fields"].get("seller")
    print(f"{'OK' if seller == 's77' else 'BUG'}: record a has the seller {seller!r}, expected 's77'")
    exit_with_verdict(seller != "s77")

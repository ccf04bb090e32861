"""A CSV stream that ends inside an invalid first row discards a pipe's checkpoint. --control makes that row valid."""

# Deterministic.

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict


def run_import(cluster: Cluster, text: str) -> str:
    arguments = [cluster.binary, "import", "-", "--endpoints", cluster.get_address(0, 1), "--format", "csv"]
    arguments += ["--resume", "--checkpoint", f"{cluster.directory}/checkpoint"]
    return subprocess.run(arguments, input=text, capture_output=True, text=True, check=False).stderr.strip()


if __name__ == "__main__":
    first_row = "x,1599\n" if "--control" in sys.argv else "x,15.99\n"
    lines = ["id,price\n", first_row, *(f"m{index},1500\n" for index in range(20))]
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        run_import(cluster, "".join(lines[:10]))
        assert cluster.send_request("GET", "/v1/records/m0")[0] == 200, "the first attempt imported no row"
        run_import(cluster, "id,price\nx,15")
        error = run_import(cluster, "".join(lines))
        has_bug = cluster.send_request("GET", "/v1/records/m19")[0] == 404
    print(f"BUG: the whole stream was refused: {error}" if has_bug else "OK: the import resumed")
    exit_with_verdict(has_bug)

"""The export command of release 0.5.0 succeeds, and omits named embeddings and source versions.

--control exports with the current command."""

# Deterministic.
import os
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, run_until_success, write_all

if __name__ == "__main__":
    exporter = sys.argv[1] if "--control" in sys.argv else os.environ["LAGBOUND_BINARY_0_5_0"]
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        flags = ["--endpoints", cluster.get_address(0, 1)]
        run_until_success(cluster, "embedding", "add", "image", "--dimensions", "2")
        put = {"op": "put", "id": "m1", "embeddings": {"image": [1, 2]}, "source_version": 10}
        write_all(cluster, [put])
        result = subprocess.run([exporter, "export", *flags], capture_output=True, text=True, check=False)
    has_bug = result.returncode == 0 and not ("image" in result.stdout and "source_version" in result.stdout)
    print(f"{'BUG' if has_bug else 'OK'}: export exited with {result.returncode}, and wrote {result.stdout.strip()}")
    exit_with_verdict(has_bug)

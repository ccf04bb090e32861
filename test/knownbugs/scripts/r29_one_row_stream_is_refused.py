"""`import --resume` refuses a new one-row JSON stream without a final line break. --control adds the line break."""

# Deterministic.

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict


def run_import(cluster: Cluster, text: str) -> subprocess.CompletedProcess[str]:
    arguments = [cluster.binary, "import", "-", "--endpoints", cluster.get_address(0, 1)]
    arguments += ["--resume", "--checkpoint", f"{cluster.directory}/checkpoint"]
    return subprocess.run(arguments, input=text, capture_output=True, text=True, check=False)


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, node_count=1, init_flags=["--replicas", "1"]) as cluster:
        assert run_import(cluster, '{"id": "m10", "fields": {"price": 1}}\n').returncode == 0
        result = run_import(cluster, '{"id": "m1", "fields": {"price": 7}}' + ("\n" if "--control" in sys.argv else ""))
    has_bug = "cannot resume" in result.stderr
    assert has_bug or result.returncode == 0, result.stderr
    print(f"BUG: the new import was refused: {result.stderr.strip()}" if has_bug else "OK: the new import succeeded")
    exit_with_verdict(has_bug)

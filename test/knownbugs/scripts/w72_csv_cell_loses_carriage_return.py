"""Import changes CRLF inside a quoted CSV cell to LF.

--control has LF in the cell."""
# Deterministic.

import csv
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    expected = {"description": "first\nsecond" if "--control" in sys.argv else "first\r\nsecond"}
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        path = f"{cluster.directory}/listings.csv"
        with open(path, "w", newline="") as file:
            csv.writer(file, lineterminator="\n").writerows([["id", *expected], ["a", *expected.values()]])
        command = [sys.argv[1], "import", path, "--endpoints", cluster.get_address(0, 1)]
        subprocess.run([*command, "--payload-columns", "description"], timeout=50, check=True)
        actual = cluster.send_request("GET", "/v1/records/a")[1]["payload"]
    print(f"{'OK' if actual == expected else 'BUG'}: the payload is {actual!r}, expected {expected!r}")
    exit_with_verdict(actual != expected)

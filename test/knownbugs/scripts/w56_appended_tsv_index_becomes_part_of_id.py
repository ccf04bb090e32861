"""A TSV file with an unnamed index and id follows a file with only id. Its index becomes part of each id.

--control delimits the second file with commas, which stops the import."""

# Deterministic.
import json
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    delimiter = "," if "--control" in sys.argv else "\t"
    text = f"id\nm1\n{delimiter}id\n0{delimiter}m2\n"
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        flags = ["--endpoints", cluster.get_address(0, 1)]
        command = [cluster.binary, "import", "-", "--format", "csv", *flags]
        exit_status = subprocess.run(command, input=text, text=True, check=False).returncode
        lines = subprocess.check_output([cluster.binary, "export", *flags], text=True).splitlines()
    ids = sorted(json.loads(line)["id"] for line in lines)
    has_bug = not set(ids) <= {"m1", "m2"}
    print(f"{'BUG' if has_bug else 'OK'}: import exited with {exit_status}, and stored the ids {ids}")
    exit_with_verdict(has_bug)

"""After a CSV part that has only a byte order mark, the mark of the next part becomes part of an id.

--control omits the empty part."""

# Deterministic.
import json
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    parts = ["id,price\nm1,1\n", *([] if "--control" in sys.argv else [""]), "m2,2\n"]
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        flags = ["--endpoints", cluster.get_address(0, 1)]
        path = f"{cluster.directory}/input.csv"
        with open(path, "wb") as file:
            file.writelines(part.encode("utf-8-sig") for part in parts)
        exit_status = subprocess.run([cluster.binary, "import", path, *flags], check=False).returncode
        lines = subprocess.check_output([cluster.binary, "export", *flags]).splitlines()
    ids = {json.loads(line)["id"] for line in lines}
    has_bug = not ids <= {"m1", "m2"}
    print(f"{'BUG' if has_bug else 'OK'}: import exited with {exit_status}, and the ids are {ids!a}")
    exit_with_verdict(has_bug)

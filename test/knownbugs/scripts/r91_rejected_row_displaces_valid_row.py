"""A row whose stored payload is no object makes import reject a valid row with the same id.

--control puts the two rows in different batches."""

# Deterministic.
import json
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    is_control = "--control" in sys.argv
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        flags = ["--endpoints", cluster.get_address(0, 1)]
        assert not cluster.write_operations([{"op": "put", "id": "m1", "payload": "text"}])
        path = f"{cluster.directory}/input.csv"
        with open(path, "w") as file:
            file.write("id,price,title\nm1,5,\n" + "m2,1,\n" * (1000 if is_control else 1) + "m1,,Boots\n")
        exit_status = subprocess.run(
            [cluster.binary, "import", path, "--payload-columns", "title", *flags], check=False
        ).returncode
        lines = subprocess.check_output([cluster.binary, "export", *flags]).splitlines()
    records = [json.loads(line) for line in lines]
    has_bug = any(record["id"] == "m1" and record["fields"] != {"price": 5} for record in records)
    print(f"{'BUG' if has_bug else 'OK'}: import exited with {exit_status}, and the records are {records}")
    exit_with_verdict(has_bug)

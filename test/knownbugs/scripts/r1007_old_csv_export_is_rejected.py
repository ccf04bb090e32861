"""The import command rejects rows of a CSV export of release 0.4.0, and takes the id "id" for a header.

--control exports with the current release."""

# Deterministic.
import os
import subprocess
import sys
import tempfile
from urllib.parse import quote

from cluster import BASE_PORT, Cluster
from support import IS_CONTROL, report_verdict, write_all

IDS = ["m1", "id", "\ufeffm2", "\ufffd", "\\N"]

if __name__ == "__main__":
    exporter = sys.argv[1] if IS_CONTROL else os.environ["LAGBOUND_BINARY_0_4_0"]
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/records.csv"
        with Cluster(exporter, BASE_PORT, 1, init_flags=["--replicas", "1"]) as source:
            write_all(source, [{"op": "put", "id": record_id, "fields": {"price": 1}} for record_id in IDS])
            subprocess.run([exporter, "export", path, "--endpoints", source.get_address(0, 1)], check=True)
        with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as target:
            print(target.run_command("import", path).stdout)
            statuses = {i: target.send_request("GET", f"/v1/records/{quote(i)}")[0] for i in IDS}
    assert set(statuses.values()) <= {200, 404}, f"a read failed: {statuses}"
    missing_ids = [record_id for record_id, status in statuses.items() if status == 404]
    report_verdict(bool(missing_ids), f"the missing ids are {missing_ids!a}")

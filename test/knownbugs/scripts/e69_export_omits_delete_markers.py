"""After an export and import into another cluster, a late event creates a deleted record again.

--control repeats the delete in the other cluster."""

# Deterministic.
import subprocess
import sys

from cluster import BASE_PORT, JSON, Cluster
from support import exit_with_verdict, read_record, write_all

if __name__ == "__main__":
    delete: JSON = {"op": "delete", "id": "m1", "source_version": 7}
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as source:
        write_all(source, [delete, {"op": "put", "id": "m2", "source_version": 3}])
        rows = subprocess.check_output([source.binary, "export", "--endpoints", source.get_address(0, 1)])
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as target:
        subprocess.run([target.binary, "import", "-", "--endpoints", target.get_address(0, 1)], input=rows, check=True)
        if "--control" in sys.argv:
            write_all(target, [delete])
        write_all(target, [{"op": "put", "id": "m1", "source_version": 5}])
        status = read_record(target, "m1")[0]
    assert status in (200, 404), status
    has_bug = status == 200
    print(f"{'BUG' if has_bug else 'OK'}: a read of the deleted record has status {status}")
    exit_with_verdict(has_bug)

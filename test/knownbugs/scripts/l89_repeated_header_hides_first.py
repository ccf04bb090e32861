"""Import takes an appended CSV header with a numeric name for a row if the same header follows within 100 rows.

--control appends one such file instead of two."""
# Deterministic.

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

if __name__ == "__main__":
    file_count = 1 if "--control" in sys.argv else 2
    rows = "id,price,seller\n1001,5,s1\n" + "stock,2024,ID\n7,9,1002\n" * file_count
    expected = "s7"
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "7", "fields": {"seller": expected}}])
        command = [sys.argv[1], "import", "-", "--format", "csv", "--endpoints", cluster.get_address(0, 1)]
        subprocess.run(command, input=rows, text=True, timeout=50, check=False)
        actual = cluster.send_request("GET", "/v1/records/7")[1]["fields"]["seller"]
    print(f"{'OK' if actual == expected else 'BUG'}: the seller of record 7 is {actual!r}, expected {expected!r}")
    exit_with_verdict(actual != expected)

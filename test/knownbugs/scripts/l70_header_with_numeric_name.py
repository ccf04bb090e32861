"""Import takes an appended CSV header for a row if id is respelled and moved, and an int64 column's cell is a number.

--control gives that column a name that is no number."""
# Deterministic.

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

if __name__ == "__main__":
    name = "year" if "--control" in sys.argv else "2024"
    rows = f"id,price,seller\n1001,5,s1\nstock,{name},ID\n7,9,1002\n"
    with Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster:
        write_all(cluster, [{"op": "put", "id": "7", "fields": {"seller": "s7"}}])
        command = [sys.argv[1], "import", "-", "--format", "csv", "--endpoints", cluster.get_address(0, 1)]
        subprocess.run(command, input=rows, text=True, timeout=120, check=False)
        seller = cluster.send_request("GET", "/v1/records/7")[1]["fields"]["seller"]
    print(f"{'OK' if seller == 's7' else 'BUG'}: record 7 has the seller {seller}, expected s7")
    exit_with_verdict(seller != "s7")

"""A CSV producer fails inside its last cell. The prefix stays in the record, although the whole row is rejected.

--control lets the producer fail before that row."""
# Deterministic.

import subprocess
import sys
import tempfile

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

if __name__ == "__main__":
    rows = "id,price\na,1\nb,19.99\n"
    prefix = rows.removesuffix("b,19.99\n" if "--control" in sys.argv else ".99\n")
    with (
        Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster,
        tempfile.TemporaryDirectory() as directory,
    ):
        write_all(cluster, [{"op": "put", "id": "b", "fields": {"price": 1999}}])
        command = [sys.argv[1], "import", "-", "--format", "csv", "--endpoints", cluster.get_address(0, 1)]
        command += ["--resume", "--checkpoint", f"{directory}/checkpoint"]
        subprocess.run(command, input=prefix, text=True, timeout=120, check=True)
        subprocess.run(command, input=rows, text=True, timeout=120, check=False)
        price = cluster.send_request("GET", "/v1/records/b")[1]["fields"]["price"]
    print(f"{'OK' if price == 1999 else 'BUG'}: record b has the price {price}, expected 1999")
    exit_with_verdict(price != 1999)

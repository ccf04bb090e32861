"""After a crash, import --resume rejects a valid row beside a rejected row with the same id, and never applies it.

--control lets the first run finish."""

import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all

ROW_COUNT = 990


def get_price(cluster: Cluster) -> object:
    return cluster.send_request("GET", "/v1/records/m1")[1]["fields"].get("price")


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "m1", "payload": "text"}])
        path = f"{cluster.directory}/input.csv"
        with open(path, "w") as file:
            file.write("id,price,title\nm1,,Boots\n")
            file.writelines(f"m1,{index + 1},\n" for index in range(ROW_COUNT))
        command = [cluster.binary, "import", path, "--payload-columns", "title", "--resume"]
        command += ["--checkpoint", f"{path}.checkpoint", "--endpoints", cluster.get_address(0, 1)]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            while process.poll() is None and get_price(cluster) is None:
                pass
            if "--control" not in sys.argv:
                process.kill()
        subprocess.run([*command, "--json"], check=False, stderr=subprocess.DEVNULL)
        price = get_price(cluster)
    has_bug = price != ROW_COUNT
    print(f"{'BUG' if has_bug else 'OK'}: the last valid row has the price {ROW_COUNT}, and the record has {price}")
    exit_with_verdict(has_bug)

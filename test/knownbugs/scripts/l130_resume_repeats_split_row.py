"""import --resume applies a row again that an interrupted run wrote separately, and undoes another client's edit.

--control gives m1 a payload that is an object, so that its rows are written together."""

import signal
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all


def get_price(cluster: Cluster) -> object:
    return cluster.send_request("GET", "/v1/records/m1")[1]["fields"].get("price")


if __name__ == "__main__":
    payload: object = {} if "--control" in sys.argv else "text"
    with Cluster(sys.argv[1], BASE_PORT) as cluster:
        write_all(cluster, [{"op": "put", "id": "m1", "payload": payload}, {"op": "put", "id": "m2", "payload": "a"}])
        path = f"{cluster.directory}/input.csv"
        with open(path, "w") as file:
            # The rows of m2 keep the batch in flight.
            file.write("id,price,title\nm1,5,\nm1,,Boots\nm2,,Hat\n" + "m2,1,\n" * 990)
        command = [cluster.binary, "import", path, "--payload-columns", "title", "--resume"]
        command += ["--checkpoint", f"{path}.checkpoint", "--endpoints", cluster.get_address(0, 1)]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            while process.poll() is None and get_price(cluster) != 5:
                pass
            process.send_signal(signal.SIGINT)
        assert get_price(cluster) == 5, "the first run did not apply the price"
        write_all(cluster, [{"op": "put", "id": "m1", "fields": {"price": 9}, "payload": {"title": "Shoes"}}])
        subprocess.run(command, check=False, stderr=subprocess.DEVNULL)
        price = get_price(cluster)
    has_bug = price != 9
    print(f"{'BUG' if has_bug else 'OK'}: import set the price 5, an edit set 9, and after --resume it is {price}")
    exit_with_verdict(has_bug)

"""The Python client stores a datetime.time with 10,000 to 99,999 microseconds without the fraction's leading zero.

--control passes the result of isoformat."""
# Deterministic.

import sys
from datetime import time
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "clients/python/src"))
    import lagbound

    times = [time(1, 2, 3, 1000 * millisecond) for millisecond in range(1000)]
    with (
        Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster,
        lagbound.Client(cluster.get_address(0, 0)) as client,
    ):
        try:
            client.put("a", payload=[value.isoformat() for value in times] if "--control" in sys.argv else times)
        except lagbound.InvalidArgumentError as error:
            print(f"OK: the put was refused: {error}")
            exit_with_verdict(False)
        payload = cluster.send_request("GET", "/v1/records/a")[1]["payload"]
    mismatches = [(str(value), text) for value, text in zip(times, payload) if time.fromisoformat(text) != value]
    print(f"{'BUG' if mismatches else 'OK'}: {len(mismatches)} of {len(times)} stored times differ: {mismatches[:2]}")
    exit_with_verdict(len(mismatches))

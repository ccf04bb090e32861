"""The Python client acknowledges a dataclass payload, but omits `_id` and a default with init=False.

--control passes dataclasses.asdict of the same object."""
# Deterministic.

import sys
from dataclasses import asdict, dataclass, field
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict


@dataclass
class Listing:
    _id: str
    title: str
    currency: str = field(default="EUR", init=False)


if __name__ == "__main__":
    sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "clients/python/src"))
    import lagbound

    listing = Listing("65a1", "Boots")
    expected = asdict(listing)
    with (
        Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster,
        lagbound.Client(cluster.get_address(0, 0)) as client,
    ):
        try:
            client.put("a", payload=expected if "--control" in sys.argv else listing)
        except lagbound.InvalidArgumentError as error:
            print(f"OK: the put was refused: {error}")
            exit_with_verdict(False)
        payload = cluster.send_request("GET", "/v1/records/a")[1]["payload"]
    print(f"{'OK' if payload == expected else 'BUG'}: record a has the payload {payload}, expected {expected}")
    exit_with_verdict(payload != expected)

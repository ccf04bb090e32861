"""The Python client acknowledges a dataclass payload, but omits an attribute that __post_init__ sets.

--control passes vars of the same object."""
# Deterministic.

import sys
from dataclasses import dataclass
from pathlib import Path

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict


@dataclass
class Order:
    price: int
    quantity: int

    def __post_init__(self) -> None:
        self.total = self.price * self.quantity


if __name__ == "__main__":
    sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "clients/python/src"))
    import lagbound

    order = Order(5, 3)
    expected = vars(order)
    payload = expected if "--control" in sys.argv else order
    with (
        Cluster(sys.argv[1], BASE_PORT, 1, init_flags=["--replicas", "1"]) as cluster,
        lagbound.Client(cluster.get_address(0, 0)) as client,
    ):
        try:
            client.put("a", payload=payload)
        except lagbound.InvalidArgumentError as error:
            print(f"OK: the put was refused: {error}")
            exit_with_verdict(False)
        actual = cluster.send_request("GET", "/v1/records/a")[1]["payload"]
    print(f"{'OK' if actual == expected else 'BUG'}: the payload is {actual!r}, expected {expected!r}")
    exit_with_verdict(actual != expected)

"""The Python client stores the str, int or float base of an enumeration member instead of its value.

--control passes the member's value."""
# Deterministic.

import enum
import sys
from pathlib import Path
from typing import Self

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict


class TaxRate(float, enum.Enum):
    STANDARD = 19

    def __new__(cls, percent: int) -> Self:
        member = float.__new__(cls, percent / 100)
        member._value_ = percent
        return member


if __name__ == "__main__":
    sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "clients/python/src"))
    import lagbound

    expected = TaxRate.STANDARD.value
    payload = expected if "--control" in sys.argv else TaxRate.STANDARD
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

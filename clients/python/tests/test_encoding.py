"""A payload has the meaning that Python gives to its types."""

import enum
from collections import OrderedDict
from collections.abc import Iterator, Mapping
from dataclasses import asdict, dataclass, field
from datetime import UTC, date, datetime, time, timedelta, timezone
from typing import NamedTuple, Self
from uuid import UUID

import numpy as np
import pandas as pd
import pytest

from lagbound import Client, InvalidArgumentError
from lagbound._values import encode_json


@dataclass
class Listing:
    _id: str
    currency: str = field(default="EUR", init=False)


class Point(NamedTuple):
    x: int


class Opening(enum.Enum):
    EARLY = time(1, 2, 3, 40_000)


def store_payload(client: Client, payload: object) -> object:
    client.put("a", payload=payload)
    return client.get("a").payload


def test_dataclass_keeps_every_field(client: Client) -> None:
    listing = Listing("65a1")
    expected = asdict(listing)
    assert store_payload(client, [listing, np.array([listing])]) == [expected, [expected]]


def test_dataclass_keeps_its_public_attributes(client: Client) -> None:
    @dataclass
    class Order:
        price: int

        def __post_init__(self) -> None:
            self.total = 2 * self.price
            self._cache = object()

    class Gift(Order):
        __slots__ = ("note",)

        def __init__(self) -> None:
            super().__init__(5)
            self.note = "a"

    expected = {"price": 5, "total": 10}
    assert store_payload(client, [Order(5), Gift()]) == [expected, {**expected, "note": "a"}]


def test_dataclass_that_is_a_mapping_keeps_its_fields(client: Client) -> None:
    @dataclass
    class View(Mapping[str, int]):
        counts: dict[str, int]

        def __getitem__(self, key: str) -> int:
            return self.counts[key]

        def __iter__(self) -> Iterator[str]:
            return iter(self.counts)

        def __len__(self) -> int:
            return len(self.counts)

    class UndecoratedView(View):
        pass

    @dataclass
    class Stock(dict[str, int]):
        unit: str

    stock, counts = Stock("kg"), {"a": 1}
    stock.update(counts)
    assert store_payload(client, View(counts)) == {"counts": counts}
    assert store_payload(client, UndecoratedView(counts)) == {"counts": counts, "a": 1}
    assert store_payload(client, stock) == {"unit": "kg", "a": 1}


def test_enumeration_member_becomes_its_value(client: Client) -> None:
    class TaxRate(float, enum.Enum):
        STANDARD = 19

        def __new__(cls, percent: int) -> Self:
            member = float.__new__(cls, percent / 100)
            member._value_ = percent
            return member

    class Seller(str, enum.Enum):  # noqa: UP042
        ACME = "acme"

        def __new__(cls, name: str) -> Self:
            member = str.__new__(cls, name.upper())
            member._value_ = name
            return member

    assert store_payload(client, [TaxRate.STANDARD, Seller.ACME]) == [19, "acme"]
    client.put(Seller.ACME, fields={"seller": Seller.ACME})
    assert client.get("acme").fields == client.get(Seller.ACME).fields == {"seller": "acme"}


def test_time_keeps_its_fraction(client: Client) -> None:
    times = [time(1, 2, 3, 1000 * millisecond) for millisecond in range(1000)]
    assert store_payload(client, times) == [value.isoformat() for value in times]
    assert store_payload(client, {Opening.EARLY}) == ["01:02:03.040000"]


def test_datetime_keeps_its_offset(client: Client) -> None:
    offsets = [timedelta(seconds=seconds) for seconds in (3590, -3590, 1172, -1, 0.5, 0, -12600)]
    values = [datetime(1930, 1, 2, tzinfo=timezone(offset)) for offset in offsets]
    assert store_payload(client, values) == [value.isoformat() for value in values]


def test_key_may_shadow_a_method_of_its_dictionary() -> None:
    class AttributeDict(dict[str, int]):
        pass

    members = AttributeDict(items=1, keys=2)
    members.__dict__ = members
    assert encode_json({"payload": members}) == b'{"payload":{"items":1,"keys":2}}'


def test_subclass_is_read_through_its_methods() -> None:
    class LazyList(list[int]):
        def __iter__(self) -> Iterator[int]:
            return iter([1, 2])

    members = OrderedDict[str, object](a=1, b=LazyList())
    members.move_to_end("a")
    assert encode_json({"payload": members}) == b'{"payload":{"b":[1,2],"a":1}}'


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (date(27, 1, 2), '"0027-01-02"'),
        (datetime(2027, 1, 2, tzinfo=UTC), '"2027-01-02T00:00:00+00:00"'),
        (pd.Timestamp("2027-01-02", tz="Europe/Berlin"), '"2027-01-02T00:00:00+01:00"'),
        (UUID(int=1), '"00000000-0000-0000-0000-000000000001"'),
        (np.datetime64("2027-01-02T03:04:05.040"), '"2027-01-02T03:04:05.040000"'),
        (np.array([1], "datetime64[15m]"), '["1970-01-01T00:15:00"]'),
        (np.array(-1, "datetime64[M]"), '"1969-12-01T00:00:00"'),
        (np.array([[0.1, 2], [3, 4]], ">f4").T, "[[0.1,3.0],[2.0,4.0]]"),
        (np.array([1, 2**64 - 1], ">u8"), "[1,18446744073709551615]"),
        ((np.float32(0.1), np.array(0.5), np.True_, np.str_("a")), '[0.1,0.5,true,"a"]'),
    ],
)
def test_value_has_its_expected_text(value: object, expected: str) -> None:
    assert encode_json({"payload": value}).decode() == f'{{"payload":{expected}}}'


@pytest.mark.parametrize(
    "value",
    [
        pd.NaT,
        Listing,
        Point(1),
        {1: "a", "1": "b"},
        np.array([1j], np.clongdouble),
        np.array([1], np.longdouble),
        np.array([b"a"]),
        np.ma.array([(1, 2)], [("a", "i8"), ("b", "i8")], mask=[(False, True)]),
    ],
)
def test_value_without_an_exact_form_is_refused(value: object) -> None:
    with pytest.raises(InvalidArgumentError):
        encode_json({"payload": value})

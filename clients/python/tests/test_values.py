"""Values are stored exactly, or refused."""

import copy
import enum
import pickle
from decimal import Decimal

import numpy as np
import orjson
import pytest

import lagbound
from lagbound import Client
from lagbound._values import decode_json, encode_json


@pytest.mark.parametrize(
    ("payload", "message"),
    [
        ({"sold_at": np.datetime64("NaT", "ns")}, "payload.sold_at is NaT"),
        (np.array(["2027-01-01", "NaT"], "datetime64[ns]"), r"payload\[1\] is NaT"),
        (np.array([(1, np.nan)], [("a", "i8"), ("b", "f8")]), r"payload\[0\].b is nan"),
        (np.array([(1, np.nan)], [("a", "i8"), ("b", "f8")])[0], "payload.b is nan"),
    ],
)
def test_missing_value_in_payload_is_refused(client: Client, payload: object, message: str) -> None:
    with pytest.raises(lagbound.InvalidArgumentError, match=message):
        client.put("a", payload=payload)


def test_masked_row_is_refused(client: Client) -> None:
    with pytest.raises(lagbound.InvalidArgumentError, match="masked"):
        client.put_many(["a"], [np.ma.masked_equal([-9999, 1, 2, 3], -9999)])


def test_encoding_does_not_depend_on_memory_layout() -> None:
    dates = np.array([["2027-01-01", "2027-01-02"]] * 2, "datetime64[ns]")
    assert encode_json({"a": dates.T}) == encode_json({"a": dates.T.copy()})
    row = np.array([(dates[0, 0],)], [("sold_at", "datetime64[ns]")])
    assert encode_json({"a": row}) == b'{"a":[["2027-01-01T00:00:00"]]}'


def test_write_back_keeps_payload_numbers(client: Client) -> None:
    numbers = [
        "99999999999999.99",
        "1.234567890123456789",
        "12345678901234567.0",
        "1e-400",
        "1e400",
    ]
    client.put("numbers", payload=[orjson.Fragment(number) for number in numbers])
    payload = pickle.loads(pickle.dumps(copy.deepcopy(client.get("numbers").payload)))
    assert payload == [float(number) for number in numbers]
    client.put("numbers", payload=payload)
    stored = encode_json({"a": client.get("numbers").payload}).decode()[6:-2].split(",")
    assert list(map(Decimal, stored)) == list(map(Decimal, numbers))


def test_ordinary_numbers_are_plain_floats() -> None:
    for text in (b"19.99", b"1.50", b"1e-07", b"1E3"):
        assert type(decode_json(text)) is float


def test_payload_with_an_unpaired_surrogate_is_written_back(client: Client) -> None:
    client.put("cut", payload=orjson.Fragment(r'{"\udc00":["é \ud83d",1.234567890123456789,null]}'))
    payload = client.get("cut").payload
    assert payload == {"\udc00": ["é \ud83d", 1.234567890123456789, None]}
    client.put("copy", payload=payload)
    assert encode_json({"payload": client.get("copy").payload}).decode() == (
        r'{"payload":{"\udc00":["é \ud83d",1.234567890123456789,null]}}'
    )
    with pytest.raises(lagbound.InvalidArgumentError, match="surrogates"):
        client.put("\ud83d", payload=payload)


def test_set_in_a_payload_is_sorted() -> None:
    words = [f"word{index:02}" for index in range(50)]
    payload = [set(words), {10, 9, 8.5, "a", None, frozenset("cb")}]
    assert decode_json(encode_json({"payload": payload})) == {
        "payload": [words, [8.5, 9, 10, "a", ["b", "c"], None]]
    }


@pytest.mark.parametrize(("count", "unit"), [(1, "15ns"), (8030, "Y"), (2**62, "D"), (1001, "ns")])
def test_date_that_orjson_cannot_encode_is_refused(count: int, unit: str) -> None:
    dates = np.array([count] * 4, f"datetime64[{unit}]")
    for payload in (dates, dates[0], dates[::2], {"a": [dates]}, dates.view([("a", dates.dtype)])):
        with pytest.raises(lagbound.InvalidArgumentError, match=r"payload.*datetime64"):
            encode_json({"payload": payload})


def test_circular_payload_is_refused() -> None:
    payload: list[object] = []
    payload.append(payload)
    with pytest.raises(lagbound.InvalidArgumentError, match="cannot be encoded"):
        encode_json({"payload": payload})


@pytest.mark.parametrize("value", [float("nan"), np.array(1, "datetime64[15ns]")[()]])
def test_value_of_an_enum_member_is_checked(value: object) -> None:
    class Limit(enum.Enum):
        DEFAULT = value

    with pytest.raises(lagbound.InvalidArgumentError, match="payload"):
        encode_json({"payload": Limit.DEFAULT})


@pytest.mark.parametrize("unit", ["15ns", "ns", "s", "3M", "Y"])
def test_duration_is_refused(unit: str) -> None:
    durations = np.array([2, 3], f"timedelta64[{unit}]")
    for value in (durations, durations[0], [durations], durations.view([("a", durations.dtype)])):
        for members in ({"payload": value}, {"filter": {"price": {"lt": value}}}):
            with pytest.raises(lagbound.InvalidArgumentError, match=r"is a timedelta64.*divide"):
                encode_json(members)

"""Source versions and increments."""

import pytest

from lagbound import Client, Delete, InvalidArgumentError, Patch, Put


def test_late_events_are_skipped(client: Client) -> None:
    assert not client.delete("late", source_version=7)
    skipped = client.put("late", fields={"price": 5}, source_version=5)
    assert (skipped, skipped.applied) == (0, False)
    assert client.read(["late"]) == [None]

    results = client.write(
        [
            Patch("late", fields={"price": 6}, upsert=True, source_version=6),
            Put("late", fields={"price": 8}, source_version=8),
            Delete("late", source_version=7),
        ]
    )
    assert [result.applied for result in results] == [False, True, False]
    assert not client.delete("late", source_version=8)
    record = client.get("late")
    assert (record.fields, record.source_version) == ({"price": 8}, 8)
    with pytest.raises(InvalidArgumentError, match="source_version is 0"):
        client.put("late", source_version=0)


def test_repeated_increment_returns_its_first_value(client: Client) -> None:
    first = client.patch("counter", increment={"price": 2}, upsert=True, idempotency_key="first")
    assert (first.applied, first.fields) == (True, {"price": 2})
    assert client.patch("counter", increment={"price": -5}).fields == {"price": -3}
    repeat = client.patch("counter", increment={"price": 2}, upsert=True, idempotency_key="first")
    assert (repeat, repeat.fields) == (first, {"price": 2})
    assert client.get("counter").fields == {"price": -3}

"""The marks of unread parts survive copies and serialization."""

import copy
import json
import math
import pickle
import statistics
from collections.abc import Callable
from typing import Any

import numpy as np
import orjson
import pytest

from lagbound import UNCHANGED, Client, InvalidArgumentError


@pytest.mark.parametrize(
    "copy_parts",
    [
        copy.deepcopy,
        lambda parts: (np.array(parts[0]), parts[1]),
        lambda parts: json.loads(json.dumps([parts[0].tolist(), parts[1]])),
        lambda parts: (parts[0], orjson.loads(orjson.dumps(parts[1]))),
    ],
)
def test_put_keeps_copied_unread_parts(client: Client, copy_parts: Callable[[Any], Any]) -> None:
    cursor = client.read_changes().cursor
    client.put("a", embedding=[1, 2, 3, 4], payload="first")
    record = client.read_changes(cursor).changes[0].record
    embedding, payload = copy_parts((record.embedding, record.payload))
    client.put("a", embedding=embedding, payload=payload, if_version=record.version)
    stored = client.get("a")
    assert stored.payload == "first"
    np.testing.assert_array_equal(stored.embedding, [1, 2, 3, 4])


def test_conditional_put_cannot_omit_a_stored_embedding(client: Client) -> None:
    version = client.put("a", embedding=[1, 2, 3, 4])
    with pytest.raises(InvalidArgumentError, match="would erase"):
        client.put("a", fields={"price": 2}, if_version=version)
    with pytest.raises(InvalidArgumentError, match="would erase"):
        client.put("a", payload=UNCHANGED, if_version=version)


def test_empty_array_is_refused_unless_it_is_the_mark(client: Client) -> None:
    cursor = client.read_changes().cursor
    client.put("a", embedding=[1, 2, 3, 4])
    with pytest.raises(InvalidArgumentError, match="embedding"):
        client.put("a", embedding=np.empty(0, np.float32))
    unread = client.read_changes(cursor).changes[0].record.embedding
    for copied in (np.array(unread), copy.deepcopy(unread), pickle.loads(pickle.dumps(unread))):
        client.put("a", embedding=copied)
        np.testing.assert_array_equal(client.get("a").embedding, [1, 2, 3, 4])


def test_payload_that_resembles_the_mark_is_stored(client: Client) -> None:
    client.put("a", payload="$lagbound:unread")
    assert client.get("a").payload == "$lagbound:unread"


def test_orjson_serializes_a_number_that_keeps_its_digits(client: Client) -> None:
    client.put("a", payload=orjson.Fragment("0.10000000000000001"))
    assert orjson.loads(orjson.dumps(client.get("a").payload)) == 0.1


def test_number_that_keeps_its_digits_behaves_as_a_float(client: Client) -> None:
    client.put("a", payload=orjson.Fragment("0.10000000000000001"))
    number = client.get("a").payload
    for convert in (repr, str, hash, bool, json.dumps, "{:.3f}".format):
        assert convert(number) == convert(0.1)
    assert np.array([number]).dtype == np.float64


def test_statistics_accepts_a_number_that_keeps_its_digits(client: Client) -> None:
    client.put("a", payload=orjson.Fragment("[0.10000000000000001, 5.5]"))
    numbers = client.get("a").payload
    assert statistics.variance(numbers) == statistics.variance([0.1, 5.5])
    client.put("a", payload=statistics.mean(numbers))
    assert client.get("a").payload == 2.8
    for value in (math.nan, math.inf):
        with pytest.raises(InvalidArgumentError, match="JSON has no NaN"):
            client.put("a", payload=statistics.mean([*numbers, value]))
        with pytest.raises(InvalidArgumentError, match="JSON has no NaN"):
            client.put("a", payload=type(numbers[0])(value))


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_unread_embedding_survives_astype(client: Client, dtype: str) -> None:
    client.put("a", embedding=[1, 2, 3, 4])
    record = client.read(["a"])[0]
    assert record is not None
    assert record.embedding is not None
    client.put("a", embedding=record.embedding.astype(dtype))
    np.testing.assert_array_equal(client.get("a").embedding, [1, 2, 3, 4])


def test_conditional_write_refuses_an_empty_matrix(client: Client) -> None:
    version = client.put("a", embedding=[1, 2, 3, 4])
    with pytest.raises(InvalidArgumentError, match=r"shape \(0, 4\)"):
        client.patch("a", embedding=np.empty((0, 4)), if_version=version)


@pytest.mark.parametrize("payload", [None, UNCHANGED])
def test_put_erases_an_embedding_only_with_clear_embedding(client: Client, payload: object) -> None:
    client.put("a", embedding=[1, 2, 3, 4], payload=7)
    with pytest.raises(InvalidArgumentError, match="clear_embedding"):
        client.put("a", fields={"price": 2}, payload=payload)
    np.testing.assert_array_equal(client.get("a").embedding, [1, 2, 3, 4])
    client.put("a", payload=payload, clear_embedding=True)
    assert client.get("a").embedding is None
    assert client.get("a").payload == (None if payload is None else 7)

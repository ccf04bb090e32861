"""Every operation, against a real cluster."""

import os
import pickle
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import orjson
import pandas as pd
import pytest
from conftest import Cluster

import lagbound
from lagbound import Client, Delete, Patch, Put


@pytest.mark.parametrize("record_id", ["m1", "..", "a/b?c é"])
def test_record_lifecycle(client: Client, record_id: str) -> None:
    fields: lagbound.Fields = {"seller": "", "price": np.int64(2**63 - 1)}
    version = client.put(record_id, fields=fields, embedding=[1, 2, 3, 4], payload={"a": [1]})
    record = client.get(record_id)
    assert (record.id, record.version, record.fields) == (record_id, version, fields)
    with pytest.raises(lagbound.VersionConflictError):
        client.put(record_id, if_version=0)

    assert client.patch(record_id, fields={"seller": None}, if_version=version) > version
    record = client.get(record_id)
    assert (record.fields, record.payload) == ({"price": 2**63 - 1}, {"a": [1]})
    np.testing.assert_array_equal(record.embedding, [1, 2, 3, 4])
    client.patch(record_id, embedding=None, payload=None)
    record = client.get(record_id)
    assert (record.embedding, record.payload) == (None, None)

    assert client.delete(record_id)
    assert not client.delete(record_id)
    with pytest.raises(lagbound.NotFoundError):
        client.get(record_id)
    with pytest.raises(lagbound.NotFoundError):
        client.patch(record_id, payload=1)


def test_embeddings_round_trip_bit_for_bit(client: Client) -> None:
    bits = np.random.default_rng(1).integers(0, 0x7F800000, (2500, 4), dtype=np.uint32)
    bits[0] = [0x80000000, 0x15AE43FD, 0x95AE43FD, 0x15AE43FE]
    ids = np.array([f"m{index}" for index in range(len(bits))])
    versions = client.put_many(ids, np.asfortranarray(bits.view(np.float32)), elastic=True)
    *records, absent = client.read([*ids, "absent"], with_embedding=True)
    assert absent is None
    found = lagbound.Records(record for record in records if record is not None)
    assert [record.version for record in found] == versions.tolist()
    np.testing.assert_array_equal(found.embeddings.view(np.uint32), bits)


def test_query_search_count_and_purge(client: Client) -> None:
    embeddings = np.random.default_rng(2).normal(size=(250, 4))
    ids = [f"m{index}" for index in range(250)]
    client.put_many(ids, embeddings, fields=[{"price": index} for index in range(250)])
    assert client.count({"price": {"in": np.arange(7)}}, consistency="strong") == 7

    page = client.query(order_by="price", descending=True, limit=2, consistency="strong")
    assert page.ids == ["m249", "m248"]
    page = client.query(
        order_by="price", descending=True, limit=1, cursor=page.next_cursor, consistency="strong"
    )
    assert page.ids == ["m247"]
    with pytest.raises(ValueError, match="with_embedding"):
        _ = page.embeddings
    records = client.iterate_records(order_by="price", page_size=50, consistency="strong")
    assert [record.id for record in records] == ids

    distances = np.linalg.norm(embeddings - embeddings[0], axis=1)
    expected = np.argsort(distances)[:5]
    nearest = client.search(embeddings[0], k=5, exact=True, consistency="strong")
    assert nearest.ids == [ids[index] for index in expected]
    np.testing.assert_allclose(nearest.distances, distances[expected], atol=1e-5)
    assert client.search(like_id="m0", filter={"price": 9}, consistency="strong").ids == ["m9"]

    assert client.preview_purge({"price": {"lt": 100}}) == 100
    with pytest.raises(lagbound.InvalidArgumentError, match="above the max_count of 0"):
        client.create_purge({"price": {"lt": 100}}, max_count=0)
    purge_id = client.create_purge({"price": {"lt": 100}}, max_count=100)
    assert client.get_purge(purge_id).filter == {"price": {"lt": 100}}
    assert client.get_purge(purge_id).created_at.endswith("Z")
    assert client.wait_for_purge(purge_id, timeout=60) == lagbound.Purge(purge_id, "done", 100)
    assert client.cancel_purge(purge_id).state == "done"
    assert client.count(consistency="strong") == 150
    assert client.verify()["consistent"]
    status = client.get_status()
    assert status.keys() >= lagbound.Status.__required_keys__
    assert status["schema"]["dimensions"] == 4


def test_operations_on_one_id_keep_order_across_requests(client: Client) -> None:
    results = client.write(Put(f"m{index % 1500}", payload=index) for index in range(5000))
    versions = [result.version for result in results[::1500]]
    assert versions == sorted(set(versions))
    assert client.get("m0").payload == 4500


def test_failure_blocks_only_later_operations_on_its_id(client: Client) -> None:
    invalid_fields: Any = {"price": float("nan")}
    operations: list[lagbound.Operation] = [Put("a", payload=1), Patch("a", fields=invalid_fields)]
    operations += [Patch("b", payload=1), *(Put(f"m{index}") for index in range(1500))]
    with pytest.raises(lagbound.BatchError) as raised:
        client.write([*operations, Delete("a"), Put("b")])
    failures = pickle.loads(pickle.dumps(raised.value)).failures
    codes = [(failure.id, failure.error.code) for failure in failures]
    assert codes == [("a", "INVALID_ARGUMENT"), ("b", "NOT_FOUND")] * 2
    assert client.count(consistency="strong") == 1501


def test_repeated_call_with_one_key_applies_once(client: Client) -> None:
    operations = [Put(f"m{index % 1100}", payload=index) for index in range(2500)]
    first = client.write(operations, idempotency_key="clé\n1")
    assert client.write(operations, idempotency_key="clé\n1") == first


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"fields": {"price": 19.99}}, "fields.price is 19.99"),
        ({"fields": {"colour": "red"}}, "undeclared field"),
        ({"embedding": [1, 2]}, "2 dimensions"),
        ({"embedding": np.ones((1, 4))}, r"shape \(1, 4\)"),
        ({"embedding": np.full(4, np.nan)}, r"embedding\[0\]"),
        ({"embedding": np.ma.masked_equal([0, 1, 2, 3], 0)}, "masked"),
        ({"fields": {"price": np.timedelta64("NaT")}}, "fields.price"),
        ({"if_version": float("nan")}, "if_version is nan"),
        ({"payload": {"a": [None, (float("-inf"),)]}}, "infinite"),
        ({"payload": np.array([np.inf], np.float32)}, "infinite"),
        ({"payload": {"sizes": [1, float("nan")]}}, r"payload.sizes\[1\] is nan"),
        ({"payload": np.float32("nan")}, "payload is nan"),
        ({"payload": np.array([[1, np.nan]])}, r"payload\[0\]\[1\] is nan"),
        ({"payload": [np.timedelta64("NaT")]}, "NaT"),
        ({"payload": np.ma.masked_equal([0, 1], 0)}, "masked"),
        ({"payload": [pd.NaT]}, "cannot be encoded"),
        ({"payload": [pd.NA]}, "cannot be encoded"),
        ({"payload": object()}, "cannot be encoded"),
        ({"payload": "x" * (2 << 20)}, "above the limit"),
    ],
)
def test_invalid_put_names_cause(client: Client, arguments: dict[str, Any], message: str) -> None:
    with pytest.raises(lagbound.InvalidArgumentError, match=message):
        client.put("a", **arguments)


def test_invalid_columns_write_nothing(client: Client) -> None:
    with pytest.raises(lagbound.InvalidArgumentError, match="embeddings has 1 rows, expected 2"):
        client.put_many(["a", "b"], np.ones((1, 4)))
    with pytest.raises(lagbound.InvalidArgumentError, match="ids is the string"):
        client.put_many("ab")
    table = pd.DataFrame({"title": ["x", "y"], "size": [1, 2]})
    with pytest.raises(lagbound.InvalidArgumentError, match="payloads is a DataFrame"):
        client.put_many(["a", "b"], payloads=table)
    with pytest.raises(lagbound.InvalidArgumentError, match="ids is a DataFrame"):
        client.put_many(table)
    assert client.write([]) == []
    assert client.count(consistency="strong") == 0


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (str(2**64 + 1), 2**64 + 1),
        (str(-(2**63) - 1), -(2**63) - 1),
        pytest.param("1" + "0" * 5000, 10**5000, id="5001 digits"),
        ("1e999", float("inf")),
    ],
)
def test_large_payload_numbers_are_read(client: Client, text: str, expected: float) -> None:
    client.put("a", payload=orjson.Fragment(text), embedding=[1, 2, 3, 4])
    record = client.get("a")
    assert record.payload == expected
    np.testing.assert_array_equal(record.embedding, [1, 2, 3, 4])


def test_nan_in_request_is_rejected(client: Client) -> None:
    with pytest.raises(lagbound.InvalidArgumentError, match=r"filter\.price\.lt is nan"):
        client.create_purge({"seller": "s", "price": {"lt": np.nan}})


def test_upsert_creates_and_keeps_other_parts(client: Client) -> None:
    client.patch("a", embedding=[1, 2, 3, 4], payload=1, upsert=True)
    client.patch("a", fields={"price": 5}, upsert=True)
    record = client.get("a")
    assert (record.fields, record.payload) == ({"price": 5}, 1)
    np.testing.assert_array_equal(record.embedding, [1, 2, 3, 4])


@pytest.mark.parametrize("source", ["read", "query", "search"])
@pytest.mark.parametrize("method", ["put", "put_many", "patch"])
def test_write_back_keeps_unread_embedding(client: Client, source: str, method: str) -> None:
    client.put("a", fields={"seller": "s", "price": 1}, embedding=[1, 2, 3, 4], payload="x")
    (record,) = {
        "read": client.read(["a"]),
        "query": [*client.query(consistency="strong")],
        "search": [*client.search([1, 1, 1, 1], consistency="strong")],
    }[source]
    embedding = pickle.loads(pickle.dumps(record)).embedding
    if method == "put_many":
        client.put_many(["a"], [embedding], fields=[{"price": 2}])
    else:
        getattr(client, method)("a", fields={"price": 2}, embedding=embedding)
    stored = client.get("a")
    np.testing.assert_array_equal(stored.embedding, [1, 2, 3, 4])
    expected = ({"seller": "s", "price": 2}, "x") if method == "patch" else ({"price": 2}, None)
    assert (stored.fields, stored.payload) == expected
    client.put("a", clear_embedding=True)
    assert client.get("a").embedding is None


def test_password_in_endpoint_is_refused_and_not_quoted() -> None:
    with pytest.raises(ValueError, match="token=") as raised:
        Client("http://user:secret@127.0.0.1:1")
    assert "secret" not in str(raised.value)


def test_thread_writes_several_batches_after_the_main_thread(
    client: Client, cluster: Cluster
) -> None:
    program = """
import sys, threading, lagbound
def write_records():
    threading.main_thread().join()
    lagbound.Client(sys.argv[1:]).write(lagbound.Put(str(index)) for index in range(2500))
threading.Thread(target=write_records).start()
"""
    environment = {**os.environ, "PYTHONPATH": str(Path(lagbound.__file__).parents[1])}
    command = [sys.executable, "-c", program, *cluster.http_addresses]
    process = subprocess.run(command, env=environment, capture_output=True, text=True, check=True)
    assert not process.stderr
    assert len(list(client.iterate_records(consistency="strong"))) == 2500

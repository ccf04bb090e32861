"""The change feed, schema changes, backup and restore, against real clusters."""

import time
from pathlib import Path

import orjson
import pytest
from conftest import Cluster, start_cluster

import lagbound
from lagbound import Client, Put


def test_change_feed_yields_each_change_once(client: Client) -> None:
    cursor = client.read_changes().cursor
    version = client.put("a", fields={"price": 1}, embedding=[1, 2, 3, 4], payload="first")
    client.patch("a", fields={"price": 2})
    client.delete("a")
    changes: list[lagbound.Change] = []
    while (page := client.read_changes(cursor, limit=2, with_embedding=True)).changes:
        changes, cursor = changes + page.changes, page.cursor
    summary = [(change.record.fields, change.deleted) for change in changes]
    assert summary == [({"price": 1}, False), ({"price": 2}, False), ({}, True)]
    put, edit, _ = changes
    assert (put.embedding_changed, edit.embedding_changed) == (True, False)
    assert put.record.version == version
    assert put.record.embedding is not None
    assert put.record.embedding.tolist() == [1, 2, 3, 4]


@pytest.mark.parametrize("with_embedding", [False, True])
@pytest.mark.parametrize("with_payload", [False, True])
def test_write_back_of_a_change_keeps_unread_parts(
    client: Client, with_embedding: bool, with_payload: bool
) -> None:
    cursor = client.read_changes().cursor
    client.put("a", fields={"price": 1}, embedding=[1, 2, 3, 4], payload="first")
    client.patch("a", fields={"price": 2})
    page = client.read_changes(cursor, with_embedding=with_embedding, with_payload=with_payload)
    put, edit = page.changes
    for record in put.record, edit.record:
        client.put("a", fields={"price": 3}, embedding=record.embedding, payload=record.payload)
        stored = client.get("a")
        assert (stored.fields, stored.payload) == ({"price": 3}, "first")
        assert stored.embedding is not None
        assert stored.embedding.tolist() == [1, 2, 3, 4]


def test_change_feed_waits_beyond_the_timeouts(cluster: Cluster) -> None:
    with Client(cluster.http_addresses) as client:
        cursor, start = client.read_changes().cursor, time.monotonic()
    with Client(cluster.http_addresses, timeout=8, attempt_timeout=8) as client:
        assert client.read_changes(cursor, wait=8.5).changes == []
        assert time.monotonic() - start >= 8.5


def test_index_is_added_and_dropped(client: Client) -> None:
    client.add_index("brand", "keyword")
    client.put("a", fields={"brand": "x"})
    deadline = time.monotonic() + 60
    while any(index["state"] == "building" for index in client.get_status()["indexes"]):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    assert client.count({"brand": "x"}) == 1
    client.drop_index("brand")
    states = {index["field"]: index["state"] for index in client.get_status()["indexes"]}
    assert states["brand"] == "dropped"
    with pytest.raises(lagbound.InvalidArgumentError, match="brand"):
        client.add_index("brand", "int64")


def test_expiry_is_set_and_cleared(cluster: Cluster) -> None:
    with Client(cluster.http_addresses[0]) as client:
        assert client.set_expiry("expires_at", daily_at="03:30")["daily_at"] == "03:30"
        client.clear_expiry()
        assert client.get_status()["expiry"] is None
        with pytest.raises(lagbound.InvalidArgumentError, match="interval_seconds"):
            client.set_expiry("expires_at")


def read_snapshots(client: Client) -> tuple[list[str], int]:
    records: list[str] = []
    first_hash = max_version = 0
    while first_hash < 2**64:
        page = client.read_backup(first_hash=first_hash)
        first_hash, max_version = page.last_hash + 1, max(max_version, page.max_version)
        while page.next_cursor is not None:
            page = client.read_backup(cursor=page.next_cursor)
            records += page.records
    return records, max_version


def test_restore_reproduces_the_text_of_each_record(
    client: Client, binary: str, tmp_path: Path
) -> None:
    payload = '{"records": [1.10, 123456789012345678901234567890], "é": "]"}'
    client.put("exact", embedding=[-0.0, 0.1, 2, 3], payload=orjson.Fragment(payload))
    client.write(Put(f"m{i}", payload="x" * (60_000 if i < 30 else 1)) for i in range(1500))
    records, max_version = read_snapshots(client)
    client.delete("exact")
    assert len(records) == 1501
    assert sum(payload in record for record in records) == 1

    with start_cluster(binary, tmp_path) as empty, Client(empty.http_addresses) as restored:
        schema = restored.get_status()["schema"]
        assert not restored.begin_restore("b1", schema, max_version)
        restored.restore_records("b1", records)
        assert restored.finish_restore("b1", len(records)) == len(records)
        assert restored.begin_restore("b1", schema, max_version)
        assert read_snapshots(restored)[0] == records


def test_backup_omits_embeddings_that_were_dropped_meanwhile(binary: str, tmp_path: Path) -> None:
    payload = '{"embedding": [1.10], "embeddings": {"image": "}"}}'
    with start_cluster(binary, tmp_path) as source, Client(source.http_addresses) as client:
        for name in ("image", "title"):
            client.add_embedding(name, dimensions=2)
        client.put(
            "a",
            embedding=[1, 2, 3, 4],
            embeddings={"image": [1, 2], "title": [3, 4]},
            payload=orjson.Fragment(payload),
        )
        page = client.read_backup()
        while not page.records:
            cursor, first_hash = page.next_cursor, page.last_hash + 1
            page = client.read_backup(cursor=cursor, first_hash=0 if cursor else first_hash)
        assert page.omit_dropped_embeddings(page.embeddings) == page.records
        for name in ("image", "default"):
            client.drop_embedding(name)
            client.add_embedding(name, dimensions=2)
        [record] = page.omit_dropped_embeddings(client.read_backup().embeddings)
        assert payload in record
        assert orjson.loads(record) == orjson.loads(read_snapshots(client)[0][0])
        assert orjson.loads(record)["embeddings"] == {"title": [3, 4]}

"""Partitions and existing records of the change feed."""

from datetime import UTC, datetime

from lagbound import Change, Client, Put


def read_all_changes(client: Client, cursor: str) -> list[Change]:
    changes: list[Change] = []
    while (page := client.read_changes(cursor)).changes:
        changes += page.changes
        cursor = page.cursor
    return changes


def test_partitions_have_each_change_once(client: Client) -> None:
    cursors = [client.read_changes(partition=(index, 4)).cursor for index in range(4)]
    ids = [f"partitioned-{i}" for i in range(100)]
    client.write(Put(id, fields={"seller": "partitioned"}) for id in ids)
    purge_id = client.create_purge({"seller": "partitioned"})
    client.wait_for_purge(purge_id, timeout=60)
    changes = [change for cursor in cursors for change in read_all_changes(client, cursor)]
    assert sorted(change.record.id for change in changes if change.created) == sorted(ids)
    assert [change.purge_id for change in changes if not change.created] == [purge_id] * len(ids)
    assert datetime.fromisoformat(changes[0].committed_at or "") <= datetime.now(UTC)


def test_with_existing_returns_earlier_records(client: Client) -> None:
    client.put("earlier", fields={"price": 1}, source_version=3)
    changes = read_all_changes(client, client.read_changes(with_existing=True).cursor)
    (change,) = (change for change in changes if change.record.id == "earlier")
    assert (change.existing, change.record.fields) == (True, {"price": 1})
    assert change.record.source_version == 3

"""Floats, booleans, timestamps, points and text."""

import json
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path

import numpy as np
import pytest
from conftest import start_cluster

from lagbound import Client, InvalidArgumentError, OrderKey


@pytest.fixture
def client(binary: str, tmp_path: Path) -> Iterator[Client]:
    fields = {"rating": "float64", "promoted": "bool", "listed_at": "timestamp", "title": "text"}
    fields["location"] = "geo_point"
    schema_path = tmp_path / "schema.json"
    schema_path.write_text(json.dumps({"fields": fields}))
    with (
        start_cluster(binary, tmp_path, "--schema", str(schema_path)) as cluster,
        Client(cluster.http_addresses) as client,
    ):
        yield client


def test_field_types_are_written_filtered_and_backed_up(client: Client) -> None:
    noon = datetime(2027, 1, 9, 13, tzinfo=timezone(timedelta(hours=1)))
    client.put("a", fields={"rating": 4, "promoted": np.True_, "listed_at": noon, "title": "Coat"})
    client.put("b", fields={"rating": np.float32(0.1), "promoted": False})
    stored = client.get("a").fields
    assert stored == {
        "rating": 4.0,
        "promoted": True,
        "listed_at": "2027-01-09T12:00:00Z",
        "title": "Coat",
    }
    assert (type(stored["rating"]), type(stored["promoted"])) == (float, bool)
    client.put("a", fields=stored)

    conditions = {"promoted": True, "rating": {"gt": 0.1}, "listed_at": {"gte": noon}}
    assert client.query(filter=conditions, consistency="strong").ids == ["a"]
    boundary = datetime(2027, 1, 1, tzinfo=UTC)
    facets = client.count_facets(
        {"promoted": {}, "listed_at": {"boundaries": [boundary]}}, consistency="strong"
    )
    assert facets.values == {"promoted": {False: 1, True: 1}}
    assert facets.ranges["listed_at"][1] == ("2027-01-01T00:00:00Z", None, 1)
    assert client.read_backup().next_cursor

    with pytest.raises(InvalidArgumentError, match="time zone"):
        client.patch("a", fields={"listed_at": noon.replace(tzinfo=None)})
    with pytest.raises(InvalidArgumentError, match="NaN"):
        client.patch("a", fields={"rating": float("nan")})


def test_geo_points_are_filtered_and_sorted(client: Client) -> None:
    berlin, munich = {"lat": 52.52, "lon": 13.405}, {"lat": 48.137, "lon": 11.575}
    client.put("a", fields={"location": berlin, "promoted": False})
    client.put("b", fields={"location": munich, "promoted": True})
    client.put("c", fields={"location": {"lat": 48.0, "lon": 11.0}, "promoted": False})
    client.put("d", fields={"promoted": False})
    client.put("a", fields=client.get("a").fields)
    assert client.get("a").fields["location"] == berlin

    circle = {"location": {"within": {**berlin, "radius_meters": 10_000}}}
    assert client.query(circle, consistency="strong").ids == ["a"]
    nearest: OrderKey = {"field": "location", "near": berlin}
    assert client.query(order_by=nearest, consistency="strong").ids == ["a", "b", "c", "d"]
    records = client.iterate_records(
        order_by=["promoted", nearest], page_size=1, consistency="strong"
    )
    assert [record.id for record in records] == ["a", "c", "d", "b"]
    with pytest.raises(InvalidArgumentError, match="requires order_by to be a field name"):
        client.query(order_by=[nearest], descending=True)


@pytest.mark.parametrize("dtype", [np.float16, np.float32])
def test_narrow_floats_match_their_python_values(client: Client, dtype: type[np.float32]) -> None:
    ratings = np.array([0.1, 3.3, 4.9], dtype)
    client.put_many(["a", "b", "c"], fields=[{"rating": value} for value in ratings.tolist()])
    client.put("d", fields={"rating": ratings[2]})
    assert client.count({"rating": ratings[2]}) == 2
    assert client.count({"rating": {"gte": ratings.min(), "lte": ratings.max()}}) == 4
    assert client.preview_purge({"rating": {"not_in": ratings}}) == 0

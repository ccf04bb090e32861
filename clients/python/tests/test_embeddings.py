"""Named embeddings."""

from collections.abc import Callable, Iterator
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from conftest import start_cluster

from lagbound import Client, InvalidArgumentError


@pytest.fixture
def client(binary: str, tmp_path: Path) -> Iterator[Client]:
    with start_cluster(binary, tmp_path) as cluster, Client(cluster.http_addresses) as client:
        yield client


def test_embedding_is_added_filled_searched_and_dropped(client: Client) -> None:
    client.put_many(["a", "b", "c"], np.eye(3, 4))
    client.add_embedding("image", 2, metric="l2", element_type="float16")
    assert client.get_status()["schema"].get("embeddings") == {
        "image": {"dimensions": 2, "metric": "l2", "element_type": "float16"}
    }
    cursor = client.read_changes().cursor
    images = np.array([[0.1, 0], [1, 1]], dtype=np.float16)
    client.put_many(["a", "b"], named_embeddings={"image": images})
    unfilled = {"$embedding": {"name": "image", "exists": False}}
    assert client.query(unfilled, consistency="strong").ids == ["c"]
    found = client.search([0, 0], using="image", with_embedding=True, consistency="strong")
    assert np.array_equal(found.get_embeddings("image"), images)
    assert np.array_equal(found.embeddings, np.eye(2, 4))

    for record in client.read(["a", "b"], with_embedding=False):
        assert record is not None
        client.put(record.id, embedding=record.embedding, embeddings=record.embeddings)
    client.put("a", embedding=[1, 2, 3, 4])
    assert list(client.get("a").embeddings) == ["image"]
    client.patch("b", embeddings={"image": None})
    changes = client.read_changes(cursor, with_embedding=True).changes
    removal = [change for change in changes if change.record.id == "b"][-1]
    assert removal.changed_embeddings == ["image"]
    assert removal.record.embeddings == {"image": None}

    client.drop_embedding("default")
    assert client.get("a").embedding is None
    with pytest.raises(InvalidArgumentError, match='dropped embedding "default"'):
        client.search([1, 2, 3, 4])
    with pytest.raises(InvalidArgumentError, match="has 1 rows, expected 2"):
        client.put_many(["a", "b"], named_embeddings={"image": images[:1]})


def test_embeddings_are_packed_once_the_cluster_has_accepted_that(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    bodies: list[bytes] = []
    send_request: Callable[..., None] = HTTPConnection.request

    def record_request(*arguments: Any) -> None:  # noqa: ANN401
        bodies.append(arguments[3])
        send_request(*arguments)

    monkeypatch.setattr(HTTPConnection, "request", record_request)
    values = np.array([0.1, -0.0, 1e-40, 3], dtype=np.float32)
    for embedding, expected_text in (
        (values, b'"embedding":[0.1,'),
        (values, b'{"float32":'),
        (values.astype(np.float16), b'{"float16":'),
        (values.astype(">f4"), b'{"float32":'),
        (np.repeat(values, 2)[::2], b'{"float32":'),
        (values.tolist(), b'{"float32":'),
    ):
        client.put("a", embedding=embedding)
        assert expected_text in bodies[-1]
        stored = np.asarray(client.get("a").embedding)
        assert stored.tobytes() == np.asarray(embedding, np.float32).tobytes()
    with pytest.raises(InvalidArgumentError, match=r"embedding\[1\] is nan"):
        client.put("a", embedding=[0, np.nan, 0, 0])


def test_values_near_every_float16_midpoint_are_rounded_once(client: Client) -> None:
    finite = np.arange(0x7C00, dtype=np.uint16).view(np.float16).astype(np.float64)
    midpoints = (finite + np.append(finite[1:], finite[-1])).reshape(-1, 1024) / 2
    midpoints = np.concatenate([midpoints, -midpoints])
    client.add_embedding("half", 1024, metric="l2", element_type="float16")
    client.add_embedding("single", 1024, metric="l2")
    ids = [str(index) for index in range(len(midpoints))]
    # The first call sends float32 as text, and the third in base64.
    for matrix in (
        midpoints.astype(np.float32),
        np.nextafter(midpoints, -np.inf),
        midpoints.astype(np.float32),
        np.nextafter(midpoints, np.inf).tolist(),
        midpoints,
    ):
        client.put_many(ids, named_embeddings={"half": matrix, "single": matrix})
        for record, row in zip(client.read(ids, with_embedding=True), matrix, strict=True):
            assert record is not None
            for name, dtype in ("half", np.float16), ("single", np.float32):
                np.testing.assert_array_equal(record.embeddings[name], np.asarray(row, dtype))

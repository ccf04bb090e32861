"""Named embeddings."""

from collections.abc import Iterator
from pathlib import Path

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

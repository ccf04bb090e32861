"""The marks of unread parts survive copies and serialization."""

import copy
import json
from collections.abc import Callable
from typing import Any

import numpy as np
import orjson
import pytest

from lagbound import Client, InvalidArgumentError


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

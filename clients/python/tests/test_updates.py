"""Updates by filter."""

import pytest

from lagbound import Client, InvalidArgumentError, Put, Update


def test_update_patches_each_match(client: Client) -> None:
    client.write(Put(f"u{i}", fields={"seller": "updated", "price": i}) for i in range(5))
    filter, fields = {"seller": "updated"}, {"category": "hidden", "price": None}
    assert client.preview_update(filter, fields) == 5
    with pytest.raises(InvalidArgumentError, match="max_count"):
        client.create_update(filter, fields, max_count=4)
    update_id = client.create_update(filter, fields, max_count=5)
    assert client.wait_for_update(update_id, timeout=60) == Update(update_id, "done", 5)
    assert client.cancel_update(update_id).filter == filter
    assert client.get("u1").fields == {"seller": "updated", "category": "hidden"}

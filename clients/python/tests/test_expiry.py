"""The check of a new expiry field, against a real cluster."""

import pytest

import lagbound


def test_expired_majority_must_be_allowed(client: lagbound.Client) -> None:
    client.put("a", fields={"price": 4200})
    with pytest.raises(lagbound.InvalidArgumentError, match="1 of the 1 records"):
        client.set_expiry("price", daily_at="03:30")
    expiry = client.set_expiry("price", daily_at="03:30", allow_expired_majority=True)
    client.clear_expiry()
    assert expiry["field"] == "price"

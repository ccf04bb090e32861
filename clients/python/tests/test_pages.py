"""Facets, search pages and groups."""

import numpy as np
import pytest

import lagbound


@pytest.fixture
def loaded(client: lagbound.Client) -> lagbound.Client:
    """Record i is at distance i from the origin. The nearest 20 of 30 have one seller."""
    client.put_many(
        [f"m{i}" for i in range(30)],
        np.array([[i, 0, 0, 0] for i in range(30)], dtype=np.float32),
        fields=[{"seller": f"s{max(i, 19)}", "price": 100 * i} for i in range(30)],
    )
    return client


def test_facets_count_values_and_ranges(loaded: lagbound.Client) -> None:
    facets = loaded.count_facets(
        {"seller": {"limit": 2}, "category": {}, "price": {"boundaries": [500, 1000]}},
        {"price": {"lt": 2500}},
    )
    assert facets.count == 25
    assert list(facets.values["seller"].items()) == [("s19", 20), ("s20", 1)]
    assert facets.values["category"] == {}
    assert facets.ranges == {"price": [(None, 500, 5), (500, 1000, 5), (1000, None, 15)]}
    assert not facets.incomplete_facets
    with pytest.raises(lagbound.InvalidArgumentError, match=r"facets\.price\.boundaries"):
        loaded.count_facets({"price": {}})


def test_grouped_pages_continue_each_other(loaded: lagbound.Client) -> None:
    def read_page(cursor: str | None) -> lagbound.Records:
        return loaded.search(
            np.zeros(4), k=8, group_by="seller", group_limit=2, cursor=cursor, consistency="strong"
        )

    first = read_page(None)
    second = read_page(first.next_cursor)
    assert first.ids + second.ids == [f"m{i}" for i in [0, 1, *range(20, 30)]]
    assert second.next_cursor is None
    with pytest.raises(lagbound.InvalidArgumentError, match="belongs to another"):
        loaded.search(np.zeros(4), cursor=first.next_cursor)
    with pytest.raises(lagbound.InvalidArgumentError, match="requires group_by"):
        loaded.search(np.zeros(4), group_limit=2)

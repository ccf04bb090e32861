"""Text search, and a whole results page."""

import json
import os
import signal
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from conftest import STARTUP_TIMEOUT, Cluster, start_cluster

from lagbound import UNCHANGED, Boost, Client, InvalidArgumentError, Put, UnavailableError


@pytest.fixture
def text_cluster(binary: str, tmp_path: Path) -> Iterator[Cluster]:
    fields = {"title": {"type": "text", "weight": 3}, "brand": "keyword", "price": "int64"}
    fields["listed_at"] = "timestamp"
    schema_path = tmp_path / "schema.json"
    schema_path.write_text(json.dumps({"fields": fields}))
    with start_cluster(binary, tmp_path, "--schema", str(schema_path)) as cluster:
        yield cluster


def measure_first_failure(client: Client) -> float:
    """Search until a signal has stopped the peers, and return how long the failed search took."""
    deadline = time.monotonic() + STARTUP_TIMEOUT
    while (start := time.monotonic()) < deadline:
        try:
            client.search(text="jacket", timeout_ms=100)
        except UnavailableError:
            return time.monotonic() - start
    pytest.fail("no search failed")


def test_typed_search_returns_a_results_page(text_cluster: Cluster) -> None:
    client = Client(text_cluster.http_addresses)
    titles = {"a": "Adidas jacket", "b": "Nike jacket", "c": "Louis Vuitton wallet"}
    for price, (id, title) in enumerate(titles.items()):
        fields = {"title": title, "brand": title.split()[0]}
        client.put(id, fields={**fields, "price": price}, embedding=[price, 0, 0, 0], payload=id)
    deadline = time.monotonic() + STARTUP_TIMEOUT
    while any(client.suggest("vuitton w") != ["vuitton wallet"] for _ in range(3)):
        assert time.monotonic() < deadline
        time.sleep(0.05)

    page = client.search(
        text="addidas jacket",
        filter={"brand": "Adidas"},
        facets={"brand": {"exclude_own_filter": True}},
        with_fields=["price"],
        with_payload=False,
        profile=True,
        consistency="strong",
    )
    assert (page.ids, page.match_count, page.text_match) == (["a"], 1, "all")
    assert page.corrections == {"addidas": ["adidas"]}
    assert page.scores[0] > 0
    assert page.facets is not None
    assert page.facets.values == {"brand": {"Adidas": 1}}
    assert page.profile is not None
    assert page.profile["total_us"] > 0
    (found,) = page
    assert (found.fields, found.payload) == ({"price": 0, "$partial": True}, UNCHANGED)
    found.fields["price"] = 9
    client.put("a", fields=found.fields, embedding=found.embedding, payload=found.payload)
    stored = client.get("a")
    assert (stored.fields["title"], stored.fields["price"], stored.payload) == (titles["a"], 9, "a")

    hybrid = client.search(
        [2, 0, 0, 0], text={"query": "nik", "prefix": True}, max_distance=0, consistency="strong"
    )
    assert sorted(hybrid.ids) == ["b", "c"]
    count = client.count({"$text": "jakcet"}, sample_size=1000)
    assert (count, count.corrections, count.estimated) == (2, {"jakcet": ["jacket"]}, False)
    client.set_text(synonyms=[["lv", "louis vuitton"]])
    assert client.query({"$text": "lv"}, count=True, consistency="strong").match_count == 1
    with pytest.raises(InvalidArgumentError, match="weight"):
        client.add_index("title", "text", weight=0)

    for pid in text_cluster.pids[1:]:
        os.kill(pid, signal.SIGSTOP)
    try:
        with Client(text_cluster.http_addresses[0]) as isolated:
            assert measure_first_failure(isolated) < 15, "the client's own timeout is 30 s"
    finally:
        for pid in text_cluster.pids[1:]:
            os.kill(pid, signal.SIGCONT)
        client.close()


def test_boosts_multiply_scores(text_cluster: Cluster) -> None:
    now = datetime(2027, 1, 9, tzinfo=UTC)
    boosts: list[Boost] = [
        {"filter": {"brand": "Nike"}, "weight": 0.5},
        {"decay": {"field": "listed_at", "origin": now, "half_life": 86400}, "weight": 1},
        {"saturate": {"field": "price", "midpoint": 20}, "weight": 0.2},
    ]
    with Client(text_cluster.http_addresses) as client:
        client.put("a", fields={"brand": "Adidas"}, embedding=[1, 0, 0, 0])
        listed_at = now - timedelta(days=1)
        client.put(
            "b",
            fields={"brand": "Nike", "price": 20, "listed_at": listed_at},
            embedding=[1, 0, 0, 0],
        )
        page = client.search([1, 0, 0, 0], boosts=boosts, consistency="strong")
    assert page.ids == ["b", "a"]
    assert list(page.scores) == pytest.approx([1.5 * 1.5 * 1.1, 1])


def test_iteration_fails_if_a_limit_cuts_the_matches(text_cluster: Cluster) -> None:
    with Client(text_cluster.http_addresses) as client:
        client.write(Put(f"m{i}", fields={"title": f"sku{i}"}) for i in range(1000))

        def count_records(prefix: str) -> int:
            text_filter = {"$text": {"query": prefix, "prefix": True}}
            return len(list(client.iterate_records(text_filter, consistency="strong")))

        assert count_records("sku1") == 111
        with pytest.raises(InvalidArgumentError, match="limit on completions"):
            count_records("sku")

"""Prints two pages of a marketplace's search results, with their facets.

    lagbound dev --schema examples/results-page/schema.json
    python examples/results-page/results_page.py

It first writes generated listings with the ids example-0 to example-4999.
"""

import argparse
import random

import numpy as np

import lagbound

LISTING_COUNT = 5000
PAGE_SIZE = 8
CATEGORIES = ["sneakers", "boots", "sandals", "loafers"]
COLORS = ["black", "white", "brown", "red", "blue"]
COUNTRIES = ["DE", "FR", "IT", "NL", "PL", "US"]
# Each field is counted without its own selection, so that the buyer sees the other choices.
FACETS: dict[str, lagbound.Facet] = {
    "sizes": {"limit": 6, "exclude_own_filter": True},
    "colors": {"limit": 5, "exclude_own_filter": True},
    "price": {"boundaries": [2500, 5000, 10000], "exclude_own_filter": True},
}


def write_listings(client: lagbound.Client) -> None:
    choices = random.Random(0)
    listings: list[lagbound.Fields] = []
    for _ in range(LISTING_COUNT):
        first_size = choices.randint(36, 45)
        listings.append(
            {
                "seller": f"s{int(choices.paretovariate(0.5))}",
                "category": choices.choice(CATEGORIES),
                "price": choices.randint(1000, 15000),
                "sizes": [str(first_size + step) for step in range(choices.randint(1, 3))],
                "colors": choices.sample(COLORS, choices.randint(1, 2)),
                # A listing without countries ships everywhere.
                "ships_to": choices.sample(COUNTRIES, choices.randint(0, 3)),
            }
        )
    dimensions = client.get_status()["schema"]["dimensions"]
    embeddings = np.random.default_rng(0).normal(size=(LISTING_COUNT, dimensions))
    ids = [f"example-{index}" for index in range(LISTING_COUNT)]
    client.put_many(ids, embeddings, fields=listings)


def print_facets(facets: lagbound.Facets) -> None:
    print(facets.count, "listings")
    for name in FACETS:
        counts = facets.values.get(name) or {
            f"from {bucket.gte or 0}": bucket.record_count for bucket in facets.ranges.get(name, [])
        }
        print(f"{name}:", ", ".join(f"{value} ({count})" for value, count in counts.items()))


def print_results(client: lagbound.Client, viewed_id: str, filter: lagbound.Filter) -> None:
    """Print the listings most like `viewed_id`, at most two of each seller over all pages."""
    cursor = None
    for page_number in 1, 2:
        page = client.search(
            like_id=viewed_id,
            k=PAGE_SIZE,
            filter=filter,
            group_by="seller",
            group_limit=2,
            cursor=cursor,
            facets=None if cursor else FACETS,
            consistency="strong",  # Only because the listings were just written.
        )
        if page.facets:
            print_facets(page.facets)
        print(f"\nPage {page_number}")
        for record in page:
            print(record.id, *(record.fields[name] for name in ("seller", "price", "sizes")))
        cursor = page.next_cursor
        if cursor is None:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description="Prints two pages of search results.")
    parser.add_argument("address", nargs="?", default="127.0.0.1:7400", help="a node's HTTP port")
    viewed_id, hidden_ids = "example-1", ["example-7", "example-12"]
    scope = {
        "category": "sneakers",
        "$or": [{"ships_to": "DE"}, {"ships_to": {"exists": False}}],
        "$id": {"not_in": [viewed_id, *hidden_ids]},
    }
    selection = {"sizes": {"in": ["41", "42"]}, "price": {"lt": 10000}}
    with lagbound.Client(parser.parse_args().address) as client:
        write_listings(client)
        print_results(client, viewed_id, {**scope, **selection})


if __name__ == "__main__":
    main()

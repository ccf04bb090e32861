"""The options and the response that queries and searches share."""

from collections.abc import Mapping, Sequence
from typing import Any, Literal, Required, TypeAlias, TypedDict

from lagbound._errors import InvalidArgumentError
from lagbound._facets import Facet, decode_facets
from lagbound._results import Records, decode_missing_shards, decode_records, decode_text_match
from lagbound._values import UNCHANGED, Filter, GeoPoint


class TextQuery(TypedDict, total=False):
    """A text with options, for `text` or the filter's "$text". A string has the defaults.

    `match` is "auto" in `text` and "all" in "$text". `typos` is on, and `prefix` is off.
    """

    query: Required[str]
    match: Literal["all", "any", "auto"]
    typos: bool
    prefix: bool


class OrderKey(TypedDict, total=False):
    """One key of `order_by`. A geo_point field sorts by its distance from `near`."""

    field: Required[str]
    descending: bool
    near: GeoPoint


OrderBy: TypeAlias = str | OrderKey | Sequence[str | OrderKey]


def encode_order(order_by: OrderBy | None, descending: bool) -> object:
    """Return the JSON form of `order_by`. `descending` applies to a single field name."""
    if isinstance(order_by, str):
        return {"field": order_by, "descending": descending}
    if descending:
        raise InvalidArgumentError("descending is True, which requires order_by to be a field name")
    if isinstance(order_by, Sequence):
        return [{"field": key} if isinstance(key, str) else key for key in order_by]
    return order_by


class Decay(TypedDict):
    """2^(-d / `half_life`), where d is the distance from `origin`.

    It is in seconds for a timestamp, and in meters for a geo_point.
    """

    field: str
    origin: object
    half_life: float


class Saturate(TypedDict):
    """v / (v + `midpoint`), where a negative value counts as 0."""

    field: str
    midpoint: float


class Boost(TypedDict, total=False):
    """Multiplies a score by 1 + `weight` * f. One of `filter`, `decay` and `saturate` defines f."""

    weight: Required[float]
    filter: Filter
    decay: Decay
    saturate: Saturate


class CountOptions(TypedDict, total=False):
    """Further keyword arguments of queries, searches, counts and facets.

    After `timeout_ms` the request raises UnavailableError, and is not retried. With `sample_size`
    (at least 1,000), counts and facets of more matches are estimated.
    """

    timeout_ms: int | None
    sample_size: int | None


class PageOptions(CountOptions, total=False):
    """Further keyword arguments of queries and searches.

    `count` sets the result's `match_count`, and `facets` also its `facets`. `with_fields` returns
    only those fields, and "$partial". Without `with_payload`, each payload is UNCHANGED. A put of
    such a record keeps what was not read.
    """

    count: bool
    facets: Mapping[str, Facet] | None
    with_fields: Sequence[str] | None
    with_payload: bool
    profile: bool


def encode_page_options(options: PageOptions) -> dict[str, Any]:
    """Return the members of the request. Facets have a count, as those of `count_facets` do."""
    return {**options, "count": True} if options.get("facets") else {**options}


def decode_page(response: Mapping[str, Any], with_embedding: bool, options: PageOptions) -> Records:
    """Convert the response of a query or search."""
    records = decode_records(response["records"], with_embedding)
    if options.get("with_payload") is False:
        for record in records:
            record.payload = UNCHANGED
    page = Records(records, response.get("next_cursor"), *decode_missing_shards(response))
    page.text_match, page.corrections, page.incomplete_terms = decode_text_match(response)
    page.match_count, page.estimated = response.get("count"), response.get("estimated", False)
    page.facets = decode_facets(response) if "facets" in response else None
    page.profile = response.get("profile")
    return page

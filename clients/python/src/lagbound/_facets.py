"""The requests and results of facets."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, NamedTuple, TypedDict

from lagbound._results import HashRange, TextMatch, decode_missing_shards, decode_text_match


class Facet(TypedDict, total=False):
    """How to count one field: `boundaries` for numbers and timestamps, or else a `limit` (10).

    `exclude_own_filter` ignores the filter's top-level condition on the field.
    """

    limit: int
    boundaries: Sequence[float | datetime | str]
    exclude_own_filter: bool


class RangeCount(NamedTuple):
    """The number of matches from `gte` up to, but not including, `lt`. None is an open end.

    Both have the type of the field's values: int, float, or str for a timestamp.
    """

    gte: Any
    lt: Any
    record_count: int


@dataclass(frozen=True, slots=True)
class Facets:
    """The number of matches, and their counts by field.

    `values` has the keyword and bool fields, each by falling count. `ranges` has the others.
    For a field in `incomplete_facets`, an omitted value may rank before a listed one.
    The last four attributes are those of `Records`.
    """

    count: int
    values: dict[str, dict[Any, int]]
    ranges: dict[str, list[RangeCount]]
    incomplete_facets: Sequence[str]
    missing_shards: Sequence[int]
    missing_shards_unconfirmed: bool = False
    missing_ranges: Sequence[HashRange] = ()
    text_match: TextMatch | None = None
    corrections: Mapping[str, list[str]] = field(default_factory=dict)
    incomplete_terms: bool = False
    estimated: bool = False


def decode_facets(response: Mapping[str, Any]) -> Facets:
    result = Facets(
        response["count"],
        {},
        {},
        response["incomplete_facets"],
        *decode_missing_shards(response),
        *decode_text_match(response),
        response.get("estimated", False),
    )
    for name, buckets in response["facets"].items():
        if buckets and "value" not in buckets[0]:
            result.ranges[name] = [
                RangeCount(bucket.get("gte"), bucket.get("lt"), bucket["count"])
                for bucket in buckets
            ]
        else:
            result.values[name] = {bucket["value"]: bucket["count"] for bucket in buckets}
    return result

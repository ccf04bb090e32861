"""The requests and results of facets."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple, TypedDict

from lagbound._results import HashRange, decode_missing_shards


class Facet(TypedDict, total=False):
    """How to count one field: `boundaries` for numbers and timestamps, or else a `limit` (10)."""

    limit: int
    boundaries: Sequence[float | datetime | str]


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
    """

    count: int
    values: dict[str, dict[Any, int]]
    ranges: dict[str, list[RangeCount]]
    incomplete_facets: Sequence[str]
    missing_shards: Sequence[int]
    missing_shards_unconfirmed: bool = False
    missing_ranges: Sequence[HashRange] = ()


def decode_facets(response: Mapping[str, Any]) -> Facets:
    result = Facets(
        response["count"], {}, {}, response["incomplete_facets"], *decode_missing_shards(response)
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

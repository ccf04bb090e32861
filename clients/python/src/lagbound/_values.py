"""Argument types, and their conversion to and from JSON."""

import dataclasses
import enum
import json
import math
from collections.abc import Iterable, Mapping
from decimal import Decimal
from typing import Any, Final, Literal, TypeAlias

import numpy as np
import orjson
from numpy.typing import ArrayLike, NDArray

from lagbound._errors import InvalidArgumentError

Fields: TypeAlias = Mapping[str, str | int | np.integer[Any] | None]
Filter: TypeAlias = Mapping[str, object]
Consistency: TypeAlias = Literal["bounded", "strong"]
Ids: TypeAlias = Iterable[str] | NDArray[np.str_]

# orjson would round integers outside 64 bits, and reject numbers outside float64.
# Unlike int, Decimal parses more than 4,300 digits.
_DECODER = json.JSONDecoder(parse_int=lambda digits: int(Decimal(digits)))


class Unchanged(enum.Enum):
    """The type of `UNCHANGED`, which a patch distinguishes from None."""

    UNCHANGED = enum.auto()


UNCHANGED: Final = Unchanged.UNCHANGED


def _convert_unsupported(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, set | frozenset | range):
        return list(value)
    raise TypeError


def encode_json(value: object) -> bytes:
    """Serialize `value`, which may contain NumPy arrays and scalars."""
    try:
        return orjson.dumps(value, default=_convert_unsupported, option=orjson.OPT_SERIALIZE_NUMPY)
    except orjson.JSONEncodeError as error:
        raise InvalidArgumentError(f"the request cannot be encoded as JSON: {error}") from error


def decode_json(data: bytes) -> object:
    """Parse `data` with exact integers of any size, or raise ValueError."""
    return _DECODER.decode(data.decode())


def encode_members(**members: object) -> bytes:
    """Serialize an object with the `members` that are not None."""
    return encode_json({key: value for key, value in members.items() if value is not None})


def convert_embeddings(name: str, values: ArrayLike, axis_count: int) -> NDArray[np.float32]:
    """Return `values` as a contiguous float32 array. The cluster checks the elements."""
    if np.ma.is_masked(values):
        raise InvalidArgumentError(f"{name} has masked elements, expected a number in each")
    try:
        array = np.asarray(values)
    except ValueError as error:
        raise InvalidArgumentError(f"{name} is not an array of numbers: {error}") from error
    if array.ndim != axis_count or array.dtype.kind not in "fiu":
        expected_shape = "(dimensions,)" if axis_count == 1 else "(record_count, dimensions)"
        raise InvalidArgumentError(
            f"{name} has shape {array.shape} and dtype {array.dtype}, "
            f"expected numbers in the shape {expected_shape}"
        )
    return np.ascontiguousarray(array, dtype=np.float32)


def check_fields(fields: Fields) -> Fields:
    """Reject floats and durations. NaN and NaT would be encoded as null, which clears a field."""
    for name, value in fields.items():
        is_valid = value is None or isinstance(value, (str, int, np.integer))
        if not is_valid or isinstance(value, np.timedelta64):
            raise InvalidArgumentError(
                f"fields.{name} is {value!r}, expected a str, an int or None: "
                "an int64 has no fraction, so give a price in minor units"
            )
    return fields


def contains_infinity(value: object) -> bool:
    """Report whether a value that `encode_json` accepts has an infinite number."""
    if isinstance(value, float | np.floating):
        return math.isinf(value)
    if isinstance(value, np.ndarray):
        return contains_infinity(value.tolist())
    if isinstance(value, Mapping):
        value = list(value.values())
    elif dataclasses.is_dataclass(value):
        value = [getattr(value, field.name, None) for field in dataclasses.fields(value)]
    return isinstance(value, list | tuple | set | frozenset) and any(map(contains_infinity, value))


def reject_table(name: str, column: object) -> None:
    """Reject a data frame, which iterates over its columns instead of its rows."""
    if hasattr(type(column), "columns"):
        raise InvalidArgumentError(f"{name} is a {type(column).__name__}, expected a list")


def convert_ids(ids: Ids) -> list[str]:
    """Return `ids` as a list."""
    if isinstance(ids, str):
        raise InvalidArgumentError(f"ids is the string {ids!r}, expected a sequence of strings")
    reject_table("ids", ids)
    return list(ids.tolist() if isinstance(ids, np.ndarray) else ids)

"""Argument types, and their conversion to JSON."""

import enum
from collections.abc import Iterable, Mapping
from typing import Any, Final, Literal, TypeAlias

import numpy as np
import orjson
from numpy.typing import ArrayLike, NDArray

from lagbound._errors import InvalidArgumentError

Fields: TypeAlias = Mapping[str, str | int | np.integer[Any] | None]
Filter: TypeAlias = Mapping[str, object]
Consistency: TypeAlias = Literal["bounded", "strong"]
Ids: TypeAlias = Iterable[str] | NDArray[np.str_]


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


def encode_members(**members: object) -> bytes:
    """Serialize an object with the `members` that are not None."""
    return encode_json({key: value for key, value in members.items() if value is not None})


def convert_embeddings(name: str, values: ArrayLike, axis_count: int) -> NDArray[np.float32]:
    """Return `values` as a contiguous float32 array. The cluster checks the elements."""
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
    """Reject floats. NaN would be encoded as null, which clears a field."""
    for name, value in fields.items():
        if not isinstance(value, (str, int, np.integer)) and value is not None:
            raise InvalidArgumentError(
                f"fields.{name} is {value!r}, expected a str, an int or None: "
                "an int64 has no fraction, so give a price in minor units"
            )
    return fields


def convert_ids(ids: Ids) -> list[str]:
    """Return `ids` as a list."""
    if isinstance(ids, str):
        raise InvalidArgumentError(f"ids is the string {ids!r}, expected a sequence of strings")
    return list(ids.tolist() if isinstance(ids, np.ndarray) else ids)

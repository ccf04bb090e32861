"""Argument types, and their conversion to and from JSON."""

import binascii
import contextlib
import dataclasses
import enum
import json
import math
import re
from collections.abc import Iterable, Mapping, Sequence
from datetime import date, datetime, time
from decimal import Decimal
from typing import Any, Final, Literal, TypeAlias
from uuid import UUID

import numpy as np
import orjson
from numpy.typing import ArrayLike, NDArray

from lagbound._errors import InvalidArgumentError

Keywords: TypeAlias = list[str] | tuple[str, ...] | set[str] | frozenset[str] | NDArray[Any]
Scalar: TypeAlias = str | float | datetime | np.integer[Any] | np.floating[Any] | np.bool_
GeoPoint: TypeAlias = Mapping[str, float]
Fields: TypeAlias = Mapping[str, Scalar | Keywords | GeoPoint | None]
FieldType: TypeAlias = Literal[
    "keyword", "keyword_list", "int64", "float64", "bool", "timestamp", "geo_point", "text"
]
Embeddings: TypeAlias = Mapping[str, ArrayLike | None]
Metric: TypeAlias = Literal["cosine", "l2", "dot"]
ElementType: TypeAlias = Literal["float32", "float16"]
Filter: TypeAlias = Mapping[str, object]
Consistency: TypeAlias = Literal["bounded", "strong"]
FloatArray: TypeAlias = NDArray[np.floating]
Ids: TypeAlias = Iterable[str] | NDArray[np.str_]

_SCALAR_TYPES = (str, int, float, np.integer, np.floating, np.bool_)
_PACKED_TYPES = (np.dtype("<f4"), np.dtype("<f2"))
# These members take the shortest text of a float32. A node parses any other number as a float64,
# so it needs the exact value, which is what Python's float gives.
_SHORT_FLOAT_PATH = re.compile(r"(payload|embeddings?)\b")
_SURROGATE = re.compile(r"[\ud800-\udfff]")


class _ExactFloat(float, enum.ReprEnum):
    """A JSON number that float64 rounds. It keeps its text, so that a write does not change it.

    It is an enumeration, because orjson refuses every other subclass of float.
    """

    # A call of the class reaches _missing_ only if it has a member. No argument equals NaN.
    UNUSED = float("nan")

    text: str
    _value_: object

    @classmethod
    def _missing_(cls, value: Any) -> "_ExactFloat":  # noqa: ANN401
        """Convert `value` as float does: the statistics module calls type(number)(result)."""
        return _create_exact_float(repr(float(value)))

    def __repr__(self) -> str:
        return repr(float(self))

    def __reduce_ex__(self, protocol: object) -> tuple[object, tuple[str]]:
        return _parse_float, (self.text,)


def _create_exact_float(text: str) -> _ExactFloat:
    number = float.__new__(_ExactFloat, text)
    number.text = number._name_ = text
    number._value_ = float(text)
    return number


def _parse_float(text: str) -> float:
    # Float64 keeps 15 decimal digits.
    if len(text) <= 16 and "e" not in text and "E" not in text:
        return float(text)
    with contextlib.suppress(ArithmeticError):  # Decimal limits the exponent.
        if Decimal(repr(float(text))) == Decimal(text):
            return float(text)
    return _create_exact_float(text)


# orjson would round integers outside 64 bits, and reject numbers outside float64.
# Unlike int, Decimal parses more than 4,300 digits.
_DECODER = json.JSONDecoder(parse_int=lambda digits: int(Decimal(digits)), parse_float=_parse_float)


class Unchanged(enum.StrEnum):
    """The type of `UNCHANGED`, which a patch distinguishes from None.

    Its value is the API's mark of an unread payload, so it survives serialization.
    """

    UNCHANGED = "$lagbound:unread:ca0d96d97428dacf32be0d080f039561"


UNCHANGED: Final = Unchanged.UNCHANGED


class _UnreadEmbedding(np.ndarray[Any, np.dtype[np.float32]]):
    """The embedding of a record that was read without `with_embedding`."""


# Its class or its metadata distinguishes it from an array that is empty by mistake.
# astype keeps only the class, and np.array only the metadata.
UNREAD_EMBEDDING: Final = _UnreadEmbedding(0, np.dtype(np.float32, metadata={"lagbound": "unread"}))


def is_unread_embedding(embedding: object) -> bool:
    """Report whether `embedding` equals UNREAD_EMBEDDING, with which a write keeps the part."""
    if not isinstance(embedding, np.ndarray) or embedding.size > 0:
        return False
    has_metadata = bool(embedding.dtype.metadata == UNREAD_EMBEDDING.dtype.metadata)
    return has_metadata or isinstance(embedding, _UnreadEmbedding)


def _convert_value(path: str, value: object) -> object:
    """Reduce `value` to JSON's own types, fragments and float32, or raise InvalidArgumentError.

    orjson receives no other type, because its encoding of them differs from their meaning in
    Python: it omits fields, misprints times and offsets, and writes null for NaN.
    """
    if isinstance(value, enum.Enum) and not isinstance(value, _ExactFloat):
        return _convert_value(path, value.value)
    if value is None or isinstance(value, (str, int, orjson.Fragment)):
        return value
    if isinstance(value, (float, np.floating)):
        return _convert_float(path, value)
    # A named tuple would lose its names.
    if isinstance(value, (list, range)) or type(value) is tuple:
        return [_convert_value(f"{path}[{index}]", item) for index, item in enumerate(value)]
    if type(value) is not dict and dataclasses.is_dataclass(type(value)):
        return _convert_dataclass(path, value)
    if isinstance(value, Mapping):
        return _convert_mapping(path, value)
    if isinstance(value, (np.ndarray, np.generic)):
        return _convert_numpy(path, value)
    if isinstance(value, (set, frozenset)):
        # A set's order differs between processes, and a repeat must send the same operation.
        return _convert_value(path, sorted(value, key=lambda item: _get_sort_key(path, item)))
    return _convert_value(path, _unwrap_object(path, value))


def _convert_mapping(path: str, value: Mapping[str, object]) -> dict[str, object]:
    members = {key: _convert_value(f"{path}.{key}", value[key]) for key in value}
    if len(members) != len(value):
        raise InvalidArgumentError(f"{path} has a duplicate key, expected unique keys")
    return members


def _convert_dataclass(path: str, value: Any) -> dict[str, object]:  # noqa: ANN401
    """Convert the declared fields of `value`, and its other public instance attributes."""
    names = [field.name for field in dataclasses.fields(value)]
    # The state is None, __dict__, or a pair of either and the values of __slots__.
    state: Any = object.__getstate__(value)
    for attributes in state if isinstance(state, tuple) else (state,):
        names += [name for name in attributes or () if not name.startswith("_")]
    # The items of a decorated Mapping are a view of its fields, unless it is a dict.
    is_view = "__dataclass_fields__" in vars(type(value)) and not isinstance(value, dict)
    items = _convert_mapping(path, value) if isinstance(value, Mapping) and not is_view else {}
    # A field with init=False may have no value.
    names = [name for name in names if name not in items and hasattr(value, name)]
    return items | _convert_mapping(path, {name: getattr(value, name) for name in names})


def _convert_float(path: str, value: float | np.floating[Any]) -> object:
    # The text 1e999 is valid JSON, unlike inf and nan.
    if isinstance(value, _ExactFloat) and value.text[-1].isdigit():
        return orjson.Fragment(value.text)
    if not math.isfinite(value):
        raise InvalidArgumentError(
            f"{path} is {value}, and JSON has no NaN or infinite numbers: "
            "use None for a missing value"
        )
    if isinstance(value, float):
        return float(value)
    if value.itemsize > 4:
        raise InvalidArgumentError(f"{path} is a {value.dtype}: convert it with float or str")
    return np.float32(value) if _SHORT_FLOAT_PATH.match(path) else float(value)


def _unwrap_object(path: str, value: object) -> object:
    if isinstance(value, time) and value.tzinfo is not None and value.utcoffset() is None:
        raise InvalidArgumentError(f"{path} is a time whose zone {value.tzinfo} needs a date")
    # pandas' Timestamp and NaT are subclasses, and NaT has no zone.
    if isinstance(value, datetime) and value.tzinfo is not None:
        return value.isoformat()
    if isinstance(value, (date, time)) and type(value) in (date, datetime, time):
        return value.isoformat()
    if isinstance(value, UUID):
        return str(value)
    raise InvalidArgumentError(
        f"{path} has the type {type(value).__name__}, which cannot be encoded as JSON"
    )


def _convert_numpy(path: str, value: Any) -> object:  # noqa: ANN401
    names, kind = value.dtype.names, value.dtype.kind
    is_float32_array = type(value) is np.ndarray and kind == "f" and value.itemsize <= 4
    is_short = is_float32_array and _SHORT_FLOAT_PATH.match(path)
    if is_short and value.ndim and np.isfinite(value).all():
        # orjson prints the shortest digits, from a contiguous array in the native byte order.
        return value.astype(np.float32, order="C")
    if names and not value.ndim:
        return [_convert_value(f"{path}.{name}", value[name]) for name in names]
    if not names and np.ma.is_masked(value):
        raise InvalidArgumentError(f"{path} has masked elements: use None for a missing value")
    if isinstance(value, (np.datetime64, np.timedelta64)):
        return _convert_datetime64(path, value)
    # tolist would turn a date with nanoseconds into an integer, and NaT into None.
    if names or kind in "Mm":
        return _convert_value(path, list(value) if value.ndim else value[()])
    if kind in "biuU" or (value.dtype == np.float64 and np.isfinite(value).all()):
        return value.tolist()
    if kind == "c":
        raise InvalidArgumentError(f"{path} is a {value.dtype}, and JSON has no complex numbers")
    return _convert_value(path, value.tolist())


def _convert_datetime64(path: str, value: np.datetime64 | np.timedelta64) -> str:
    if np.isnat(value):
        raise InvalidArgumentError(f"{path} is NaT: use None for a missing value")
    if isinstance(value, np.timedelta64):
        raise InvalidArgumentError(
            f"{path} is a {value.dtype}, and JSON has no durations: "
            "divide it by a unit, such as np.timedelta64(1, 's')"
        )
    with contextlib.suppress(OverflowError):
        converted = value.astype("datetime64[us]")
        if converted.astype(value.dtype) == value and re.match(r"\d{4}-", str(converted)):
            return str(converted).removesuffix(".000000")
    raise InvalidArgumentError(
        f"{path} is a {value.dtype} with a fraction of a microsecond, or outside the years "
        "0 to 9999: convert it with astype(str)"
    )


def _get_sort_key(path: str, element: object) -> tuple[int, Any]:
    if isinstance(element, enum.Enum):
        return _get_sort_key(path, element.value)
    if isinstance(element, int | float):
        return 0, element
    if isinstance(element, str):
        return 1, element
    return 2, _encode_with_surrogates(_convert_value(f"{path}[]", element))


def _encode_value(value: object) -> bytes:
    return orjson.dumps(value, option=orjson.OPT_SERIALIZE_NUMPY)


def _encode_with_surrogates(value: object) -> bytes:
    """Serialize `value` with an escape for each unpaired surrogate, which orjson refuses."""
    if isinstance(value, str) and _SURROGATE.search(value):
        text = json.dumps(value, ensure_ascii=False)
        return text.encode(errors="backslashreplace")
    if isinstance(value, dict) and all(isinstance(key, str) for key in value):
        members = (b":".join(map(_encode_with_surrogates, item)) for item in value.items())
        return b"{" + b",".join(members) + b"}"
    if isinstance(value, list):
        return b"[" + b",".join(map(_encode_with_surrogates, value)) + b"]"
    return _encode_value(value)


def _encode_request(members: Mapping[str, object]) -> bytes:
    try:
        return _encode_value(members)
    except orjson.JSONEncodeError as error:
        if "payload" not in members or "surrogates" not in str(error):
            raise
    # Only a payload may have an unpaired surrogate.
    payload = orjson.Fragment(_encode_with_surrogates(members["payload"]))
    return _encode_value({**members, "payload": payload})


def encode_json(members: Mapping[str, object]) -> bytes:
    """Serialize an object, whose `members` may contain NumPy arrays and scalars."""
    try:
        return _encode_request({key: _convert_value(key, value) for key, value in members.items()})
    except (orjson.JSONEncodeError, RecursionError) as error:
        raise InvalidArgumentError(f"the request cannot be encoded as JSON: {error}") from error


def decode_json(data: bytes) -> object:
    """Parse `data` with exact integers of any size, or raise ValueError."""
    return _DECODER.decode(data.decode())


def encode_members(**members: object) -> bytes:
    """Serialize an object with the `members` that are not None."""
    return encode_json({key: value for key, value in members.items() if value is not None})


def convert_embeddings(name: str, values: ArrayLike, axis_count: int) -> FloatArray:
    """Return `values` as a contiguous array of floats. The cluster checks the elements.

    The dtype is float32 or float16, unless that of `values` is wider.
    """
    if type(values) is np.ndarray and values.dtype in _PACKED_TYPES and values.ndim == axis_count:
        return np.ascontiguousarray(values)
    rows = values if axis_count == 2 and isinstance(values, Sequence) else ()
    if np.ma.is_masked(values) or any(map(np.ma.is_masked, rows)):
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
    is_wide = array.dtype.kind == "f" and array.itemsize > _PACKED_TYPES[0].itemsize
    return np.ascontiguousarray(array, dtype=None if is_wide else _PACKED_TYPES[0])


def narrow_embedding(array: FloatArray) -> FloatArray:
    """Round a result of `convert_embeddings` to float32 if it is wider."""
    return array if array.dtype in _PACKED_TYPES else array.astype(_PACKED_TYPES[0])


def _encode_midpoints(source: FloatArray, rounded: FloatArray) -> orjson.Fragment | None:
    """Return a JSON array if `rounded`, the float32 of `source`, could miss its nearest float16.

    That takes a float32 midway between two float16 values. Its number in the array has the same
    float32, but lies on the side of `source`. The node, which has the element type, uses either.
    """
    # Such a float32 has at most 12 significant bits.
    (indexes,) = ((rounded.view("<u4") & 0xFFF) == 0).nonzero()
    if not indexes.size:
        return None
    with np.errstate(all="ignore"):
        nearest = source[indexes].astype(np.float64).astype(np.float16)
        indexes = indexes[nearest != rounded[indexes].astype(np.float16)]
    if not indexes.size or not np.isfinite(rounded).all():
        return None
    numbers = rounded.astype(np.float64)
    midpoints = numbers[indexes]
    numbers[indexes] += np.copysign(midpoints * 2**-30, source[indexes] - midpoints)
    return orjson.Fragment(_encode_value(numbers))


def encode_embedding(name: str, values: ArrayLike, is_packed: bool) -> object:
    """Convert one embedding for `encode_json`, with `is_packed` to its bytes in base64."""
    source = convert_embeddings(name, values, 1)
    array = narrow_embedding(source)
    if array is not source and (numbers := _encode_midpoints(source, array)) is not None:
        return numbers
    # The array's form has the errors for an empty embedding, and for NaN and infinity.
    if not is_packed or not array.size or not np.isfinite(array).all():
        return array
    text = binascii.b2a_base64(array.data, newline=False)
    return orjson.Fragment(b'{"float%d":"%b"}' % (8 * array.itemsize, text))


def encode_named_embeddings(embeddings: Embeddings, is_packed: bool) -> dict[str, object]:
    """Convert each embedding. None removes one, and an unread one is omitted."""
    if not isinstance(embeddings, Mapping):
        raise InvalidArgumentError(
            f"embeddings is a {type(embeddings).__name__}, expected a mapping by name"
        )
    return {
        name: None if values is None else encode_embedding(f"embeddings.{name}", values, is_packed)
        for name, values in embeddings.items()
        if not is_unread_embedding(values)
    }


def _convert_keywords(name: str, keywords: Keywords) -> list[str]:
    elements = keywords.tolist() if isinstance(keywords, np.ndarray) else keywords
    try:
        "".join(elements)  # The fastest check that every element is a str.
    except TypeError as error:
        raise InvalidArgumentError(f"fields.{name} is not a list of str: {error}") from error
    # A set's order differs between processes, and a retry must repeat the same operation.
    return sorted(elements) if isinstance(elements, (set, frozenset)) else list(elements)


def convert_fields(fields: Fields) -> Fields:
    """Convert collections to lists, and reject durations and times without a zone."""
    converted = dict(fields)
    for name, value in fields.items():
        is_scalar = value is None or isinstance(value, _SCALAR_TYPES)
        if is_scalar and not isinstance(value, np.timedelta64):
            continue
        if isinstance(value, datetime) and value.tzinfo is not None:
            converted[name] = value.isoformat()
        elif isinstance(value, Mapping) and value.keys() == {"lat", "lon"}:
            converted[name] = dict(value)
        elif isinstance(value, (list, tuple, set, frozenset)) or (
            isinstance(value, np.ndarray) and value.ndim == 1
        ):
            converted[name] = _convert_keywords(name, value)
        else:
            raise InvalidArgumentError(
                f"fields.{name} is {value!r}, expected a str, a number, a bool, "
                "a datetime with a time zone, a dict of lat and lon, a list of str or None"
            )
    return converted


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

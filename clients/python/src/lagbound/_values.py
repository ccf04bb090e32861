"""Argument types, and their conversion to and from JSON."""

import contextlib
import dataclasses
import enum
import json
import math
import re
from collections.abc import Iterable, Mapping, Sequence
from contextvars import ContextVar
from decimal import Decimal
from typing import Any, Final, Literal, TypeAlias

import numpy as np
import orjson
from numpy.typing import ArrayLike, NDArray

from lagbound._errors import InvalidArgumentError

Keywords: TypeAlias = list[str] | tuple[str, ...] | set[str] | frozenset[str] | NDArray[Any]
Fields: TypeAlias = Mapping[str, str | int | np.integer[Any] | Keywords | None]
Filter: TypeAlias = Mapping[str, object]
Consistency: TypeAlias = Literal["bounded", "strong"]
Ids: TypeAlias = Iterable[str] | NDArray[np.str_]

_IS_ENCODING_REQUEST = ContextVar("is_encoding_request", default=False)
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

    @property
    def value(self) -> Any:  # noqa: ANN401
        """What serializers encode: the text in a request, and a plain float elsewhere."""
        return orjson.Fragment(self.text) if _IS_ENCODING_REQUEST.get() else float(self)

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


def _convert_unsupported(value: object) -> object:
    # tolist would turn a date with nanoseconds into an integer.
    if isinstance(value, np.ndarray) and (value.dtype.kind == "M" or value.dtype.names):
        return list(value) if value.ndim else value[()]
    if isinstance(value, np.void) and value.dtype.names:
        return [value[name] for name in value.dtype.names]
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, Mapping):
        return dict(value)
    if isinstance(value, set | frozenset):
        # A set's order differs between processes, and a repeat must send the same operation.
        return sorted(value, key=_get_sort_key)
    if isinstance(value, range):
        return list(value)
    raise TypeError


def _get_sort_key(element: object) -> tuple[int, Any]:
    if isinstance(element, int | float):
        return 0, element
    if isinstance(element, str):
        return 1, element
    return 2, _encode_with_surrogates(element)


def _encode_value(value: object) -> bytes:
    return orjson.dumps(value, _convert_unsupported, orjson.OPT_SERIALIZE_NUMPY)


def _encode_with_surrogates(value: object) -> bytes:
    """Serialize `value` with an escape for each unpaired surrogate, which orjson refuses."""
    if isinstance(value, str) and _SURROGATE.search(value):
        text = json.dumps(value, ensure_ascii=False)
        return text.encode(errors="backslashreplace")
    if isinstance(value, Mapping) and all(isinstance(key, str) for key in value):
        members = (b":".join(map(_encode_with_surrogates, item)) for item in value.items())
        return b"{" + b",".join(members) + b"}"
    if isinstance(value, set | frozenset):
        value = _convert_unsupported(value)
    if isinstance(value, list | tuple):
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


def _reject_unencodable_dates(path: str, dates: NDArray[np.datetime64]) -> None:
    """Reject the `dates` at which orjson aborts the process, overflows or drops digits."""
    unit, multiplier = np.datetime_data(dates.dtype)
    counts = dates[~np.isnat(dates)].astype(np.int64)
    if multiplier != 1 or (unit == "M" and (counts < 0).any()):
        raise InvalidArgumentError(
            f"{path} cannot be encoded as {dates.dtype}: convert it with astype('datetime64[us]')"
        )
    if unit == "ns" and (counts % 1000).any():
        raise InvalidArgumentError(
            f"{path} has a fraction of a microsecond: "
            "convert it with astype(str) or astype('datetime64[us]')"
        )
    # orjson checks the year, unless the number of seconds overflows int64.
    if unit in {"W", "D", "h", "m"} and (np.abs(counts) > 2**40).any():
        raise InvalidArgumentError(f"{path} has a datetime64 outside the years 0 to 9999")


def _reject_unencodable(path: str, value: object) -> None:
    """Reject what orjson would encode as null although it is not None, or as another time."""
    # The text 1e999 is valid JSON, unlike inf and nan.
    is_json_number = isinstance(value, _ExactFloat) and value.text[-1].isdigit()
    if is_json_number or isinstance(value, str | int):
        return
    if isinstance(value, float | np.floating) and not math.isfinite(value):
        raise InvalidArgumentError(
            f"{path} is {value}, and JSON has no NaN or infinite numbers: "
            "use None for a missing value"
        )
    if isinstance(value, np.datetime64 | np.timedelta64) and np.isnat(value):
        raise InvalidArgumentError(f"{path} is NaT: use None for a missing value")
    if isinstance(value, np.timedelta64):
        raise InvalidArgumentError(
            f"{path} is a {value.dtype}, and JSON has no durations: "
            "divide it by a unit, such as np.timedelta64(1, 's')"
        )
    if isinstance(value, np.ndarray | np.datetime64) and value.dtype.kind == "M":
        _reject_unencodable_dates(path, np.asarray(value))
    if isinstance(value, np.ndarray | np.void) and value.dtype.names:
        for name in value.dtype.names:
            _reject_unencodable(f"{path}.{name}", value[name])
    elif isinstance(value, np.ndarray):
        if np.ma.is_masked(value):
            raise InvalidArgumentError(f"{path} has masked elements: use None for a missing value")
        if value.dtype.kind in "Om" or (value.dtype.kind in "fM" and not np.isfinite(value).all()):
            for indexes, element in np.ndenumerate(value):
                _reject_unencodable(f"{path}{list(indexes)}", element)
    elif isinstance(value, Mapping):
        for key, member in value.items():
            _reject_unencodable(f"{path}.{key}", member)
    elif isinstance(value, list | tuple | set | frozenset):
        for index, item in enumerate(value):
            _reject_unencodable(f"{path}[{index}]", item)
    elif isinstance(value, enum.Enum):
        _reject_unencodable(path, value.value)
    elif dataclasses.is_dataclass(value):
        for field in dataclasses.fields(value):
            _reject_unencodable(f"{path}.{field.name}", getattr(value, field.name, None))


def encode_json(members: Mapping[str, object]) -> bytes:
    """Serialize an object, whose `members` may contain NumPy arrays and scalars."""
    token = _IS_ENCODING_REQUEST.set(True)
    try:
        for name, value in members.items():
            _reject_unencodable(name, value)
        return _encode_request(members)
    except (orjson.JSONEncodeError, RecursionError) as error:
        raise InvalidArgumentError(f"the request cannot be encoded as JSON: {error}") from error
    finally:
        _IS_ENCODING_REQUEST.reset(token)


def decode_json(data: bytes) -> object:
    """Parse `data` with exact integers of any size, or raise ValueError."""
    return _DECODER.decode(data.decode())


def encode_members(**members: object) -> bytes:
    """Serialize an object with the `members` that are not None."""
    return encode_json({key: value for key, value in members.items() if value is not None})


def convert_embeddings(name: str, values: ArrayLike, axis_count: int) -> NDArray[np.float32]:
    """Return `values` as a contiguous float32 array. The cluster checks the elements."""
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
    return np.ascontiguousarray(array, dtype=np.float32)


def _convert_keywords(name: str, keywords: Keywords) -> list[str]:
    elements = keywords.tolist() if isinstance(keywords, np.ndarray) else keywords
    try:
        "".join(elements)  # The fastest check that every element is a str.
    except TypeError as error:
        raise InvalidArgumentError(f"fields.{name} is not a list of str: {error}") from error
    # A set's order differs between processes, and a retry must repeat the same operation.
    return sorted(elements) if isinstance(elements, (set, frozenset)) else list(elements)


def convert_fields(fields: Fields) -> Fields:
    """Convert collections to lists, and reject floats and durations.

    NaN and NaT would be encoded as null, which clears a field.
    """
    converted = dict(fields)
    for name, value in fields.items():
        is_scalar = value is None or isinstance(value, (str, int, np.integer))
        if is_scalar and not isinstance(value, np.timedelta64):
            continue
        if isinstance(value, (list, tuple, set, frozenset)) or (
            isinstance(value, np.ndarray) and value.ndim == 1
        ):
            converted[name] = _convert_keywords(name, value)
        else:
            raise InvalidArgumentError(
                f"fields.{name} is {value!r}, expected a str, an int, a list of str or None: "
                "an int64 has no fraction, so give a price in minor units"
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

"""The operations of a batch."""

from dataclasses import KW_ONLY, dataclass
from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from lagbound._errors import InvalidArgumentError
from lagbound._values import (
    UNCHANGED,
    Fields,
    Unchanged,
    check_fields,
    contains_infinity,
    convert_embeddings,
    encode_json,
)

# A larger value would make the cluster refuse the whole request.
_MAX_OPERATION_BYTES = 1 << 20


@dataclass(slots=True)
class Put:
    """Create or replace a record. `if_version=0` requires it to be absent."""

    id: str
    _: KW_ONLY
    fields: Fields | None = None
    embedding: ArrayLike | None = None
    payload: object = None
    if_version: int | None = None


@dataclass(slots=True)
class Patch:
    """Change the given parts of an existing record. None clears a field, embedding or payload."""

    id: str
    _: KW_ONLY
    fields: Fields | None = None
    embedding: ArrayLike | Unchanged | None = UNCHANGED
    payload: object = UNCHANGED
    if_version: int | None = None


@dataclass(slots=True)
class Delete:
    """Remove a record. It succeeds if the record is absent."""

    id: str
    _: KW_ONLY
    if_version: int | None = None


Operation: TypeAlias = Put | Patch | Delete


def encode_operation(operation: Operation) -> bytes:
    """Return the JSON form of `operation`, or raise InvalidArgumentError."""
    body: dict[str, object] = {"op": "delete", "id": operation.id}
    if operation.if_version is not None:
        # NaN would be encoded as null, which makes the write unconditional.
        if not isinstance(operation.if_version, (int, np.integer)):
            raise InvalidArgumentError(f"if_version is {operation.if_version!r}, expected an int")
        body["if_version"] = operation.if_version
    if not isinstance(operation, Delete):
        body["op"] = "put" if isinstance(operation, Put) else "patch"
        if operation.fields is not None:
            body["fields"] = check_fields(operation.fields)
        if operation.embedding is None:
            body["embedding"] = None
        elif operation.embedding is not UNCHANGED:
            body["embedding"] = convert_embeddings("embedding", operation.embedding, 1)
        if operation.payload is not UNCHANGED:
            body["payload"] = operation.payload
    encoded = encode_json(body)
    if len(encoded) > _MAX_OPERATION_BYTES:
        raise InvalidArgumentError(
            f"the operation has {len(encoded)} bytes, above the limit of {_MAX_OPERATION_BYTES}"
        )
    # Infinity is encoded as null, and the payload is the last member.
    if b"null" in encoded.partition(b'"payload":')[2] and contains_infinity(body.get("payload")):
        raise InvalidArgumentError("payload has an infinite number, which JSON cannot represent")
    return encoded

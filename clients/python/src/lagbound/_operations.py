"""The operations of a batch."""

from collections.abc import Mapping
from dataclasses import KW_ONLY, dataclass
from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from lagbound._errors import InvalidArgumentError
from lagbound._values import (
    UNCHANGED,
    Embeddings,
    Fields,
    Unchanged,
    convert_fields,
    encode_embedding,
    encode_json,
    encode_named_embeddings,
    is_unread_embedding,
)

# A larger value would make the cluster refuse the whole request.
_MAX_OPERATION_BYTES = 1 << 20


@dataclass(slots=True)
class Put:
    """Create or replace a record. `if_version=0` requires it to be absent.

    The stored embedding is kept if `embedding` is UNCHANGED, or is that of a record that was
    read without `with_embedding`. If `embedding` is None and the record has one, the put is
    refused, unless `clear_embedding` is set or `embeddings` has a value. A put keeps the named
    embeddings that `embeddings` omits, and None there removes one.
    """

    id: str
    _: KW_ONLY
    fields: Fields | None = None
    embedding: ArrayLike | Unchanged | None = None
    embeddings: Embeddings | None = None
    payload: object = None
    if_version: int | None = None
    clear_embedding: bool = False
    source_version: int | None = None


@dataclass(slots=True)
class Patch:
    """Change the given parts of a record. None clears a field, embedding or payload.

    The record must exist, unless `upsert` is set. `increment` adds to int64 fields.
    """

    id: str
    _: KW_ONLY
    fields: Fields | None = None
    embedding: ArrayLike | Unchanged | None = UNCHANGED
    embeddings: Embeddings | None = None
    payload: object = UNCHANGED
    if_version: int | None = None
    upsert: bool = False
    source_version: int | None = None
    increment: Mapping[str, int] | None = None


@dataclass(slots=True)
class Delete:
    """Remove a record. It succeeds if the record is absent."""

    id: str
    _: KW_ONLY
    if_version: int | None = None
    source_version: int | None = None


Operation: TypeAlias = Put | Patch | Delete


def _has_unread_embedding(operation: Put | Patch) -> bool:
    # JSON turns an unread embedding into []. Outside a write-back, that is more likely a mistake.
    embedding = operation.embedding
    shape = (len(embedding),) if isinstance(embedding, list) else getattr(embedding, "shape", None)
    return is_unread_embedding(embedding) or (shape == (0,) and bool(operation.if_version))


def _convert_content(operation: Put | Patch, is_packed: bool) -> dict[str, object]:
    content: dict[str, object] = {"op": "patch"}
    if operation.fields is not None:
        content["fields"] = convert_fields(operation.fields)
    if operation.embedding is None:
        content["embedding"] = None
    elif not isinstance(operation.embedding, Unchanged) and not _has_unread_embedding(operation):
        content["embedding"] = encode_embedding("embedding", operation.embedding, is_packed)
    embeddings = operation.embeddings
    if embeddings is not None and (named := encode_named_embeddings(embeddings, is_packed)):
        content["embeddings"] = named
    if not (isinstance(operation.payload, str) and operation.payload == UNCHANGED):
        content["payload"] = operation.payload
    if isinstance(operation, Patch):
        if operation.increment:
            content["increment"] = convert_fields(operation.increment)
        if operation.upsert:
            content["upsert"] = True
        return content
    if operation.clear_embedding:
        content["clear_embedding"] = True
    if "embedding" not in content:
        # A put that keeps the embedding is a patch that names all the other parts.
        return content | {"upsert": True, "replace_fields": True}
    # The cluster recognizes UNCHANGED as a payload.
    content.update(op="put", payload=operation.payload)
    return {key: value for key, value in content.items() if value is not None}


def encode_operation(operation: Operation, is_packed: bool) -> bytes:
    """Return the JSON form of `operation`, or raise InvalidArgumentError.

    With `is_packed` its embeddings are in base64, which release 0.5.0 refuses.
    """
    body: dict[str, object] = {"op": "delete", "id": operation.id}
    for name in "if_version", "source_version":
        if (version := getattr(operation, name)) is None:
            continue
        # NaN would be encoded as null, which makes the write unconditional.
        if not isinstance(version, (int, np.integer)):
            raise InvalidArgumentError(f"{name} is {version!r}, expected an int")
        body[name] = version
    if not isinstance(operation, Delete):
        body.update(_convert_content(operation, is_packed))
    encoded = encode_json(body)
    if len(encoded) > _MAX_OPERATION_BYTES:
        raise InvalidArgumentError(
            f"the operation has {len(encoded)} bytes, above the limit of {_MAX_OPERATION_BYTES}"
        )
    return encoded

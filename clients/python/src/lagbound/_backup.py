"""Backup pages. Records stay JSON text, because parsing would alter a payload's numbers."""

import json
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import orjson

from lagbound._results import BackupEmbeddings
from lagbound._writer import MAX_BATCH_SIZE

# A restore accepts 1 MiB of stored records, which is at most twice their JSON text.
_MAX_BATCH_BYTES = 400 << 10
_RECORDS_START = re.compile(r'"records"\s*:\s*\[')
_SEPARATOR = re.compile(r"[\s,:]*")
# Only the end of each record is used, so no number is converted.
_SCANNER = json.JSONDecoder(parse_int=str, parse_float=str)


@dataclass(frozen=True, slots=True)
class BackupPage:
    """One response of `read_backup`.

    `records` holds the JSON text of each record. `next_cursor` is None at the end of the
    snapshot, and the next snapshot starts at `last_hash + 1` unless that is 2**64. `records` also
    lists the deleted ids that still have a source version, which `record_count` leaves out.
    `embeddings` says what the names in `records` refer to.
    """

    records: list[str]
    next_cursor: str | None
    last_hash: int
    max_version: int
    embeddings: BackupEmbeddings

    @property
    def record_count(self) -> int:
        """The share of this page in the `record_count` of `finish_restore`."""
        return sum(not _SCANNER.decode(record).get("deleted") for record in self.records)

    def omit_dropped_embeddings(self, newest: BackupEmbeddings) -> list[str]:
        """Return `records` without the values of embeddings that were dropped during the backup.

        `newest` is the `embeddings` of the backup's page with the highest `schema_version`.
        """
        serials = self.embeddings["serials"]
        dropped_names = {name for name in serials if newest["serials"].get(name) != serials[name]}
        if not dropped_names:
            return self.records
        return [_omit_embeddings(record, dropped_names) for record in self.records]


def _split_object(text: str) -> dict[str, str]:
    """Return the JSON text of each member of an object, by its key."""
    members, end = {}, text.index("{") + 1
    while not text.startswith("}", start := _skip_separator(text, end)):
        key, end = _SCANNER.raw_decode(text, start)
        start = _skip_separator(text, end)
        _, end = _SCANNER.raw_decode(text, start)
        members[key] = text[start:end]
    return members


def _skip_separator(text: str, index: int) -> int:
    separator = _SEPARATOR.match(text, index)
    return separator.end() if separator else index


def _join_object(members: dict[str, str]) -> str:
    return orjson.dumps({key: orjson.Fragment(text) for key, text in members.items()}).decode()


def _omit_embeddings(record: str, names: set[str]) -> str:
    members = _split_object(record)
    if "default" in names:
        members.pop("embedding", None)
    named = _split_object(members.pop("embeddings", "{}"))
    if kept := {name: text for name, text in named.items() if name not in names}:
        members["embeddings"] = _join_object(kept)
    return _join_object(members)


def parse_backup_page(data: bytes) -> dict[str, Any]:
    """Parse a response except for the elements of `records`, or raise ValueError."""
    text = data.decode()
    start = _RECORDS_START.search(text)
    if start is None:
        raise ValueError("the response has no records array")
    records, end = [], start.end()
    while not text.startswith("]", record_start := _skip_separator(text, end)):
        _, end = _SCANNER.raw_decode(text, record_start)
        records.append(text[record_start:end])
    return {**orjson.loads(text[: start.end()] + text[end:]), "records": records}


def batch_records(records: Iterable[str]) -> Iterator[list[orjson.Fragment]]:
    """Divide `records` into lists that each fit in one restore request."""
    batch: list[orjson.Fragment] = []
    byte_count = 0
    for record in records:
        encoded = record.encode()
        if batch and (len(batch) == MAX_BATCH_SIZE or byte_count + len(encoded) > _MAX_BATCH_BYTES):
            yield batch
            batch, byte_count = [], 0
        batch.append(orjson.Fragment(encoded))
        byte_count += len(encoded)
    if batch:
        yield batch

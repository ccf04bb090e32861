"""Backup pages. Records stay JSON text, because parsing would alter a payload's numbers."""

import json
import re
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

import orjson

from lagbound._writer import MAX_BATCH_SIZE

# A restore accepts 1 MiB of stored records, which is at most twice their JSON text.
_MAX_BATCH_BYTES = 400 << 10
_RECORDS_START = re.compile(r'"records"\s*:\s*\[')
_SEPARATOR = re.compile(r"[\s,]*")
# Only the end of each record is used, so no number is converted.
_SCANNER = json.JSONDecoder(parse_int=str, parse_float=str)


@dataclass(frozen=True, slots=True)
class BackupPage:
    """One response of `read_backup`.

    `records` holds the JSON text of each record. `next_cursor` is None at the end of the
    snapshot, and the next snapshot starts at `last_hash + 1` unless that is 2**64. `records` also
    lists the deleted ids that still have a source version, which `record_count` leaves out.
    """

    records: list[str]
    next_cursor: str | None
    last_hash: int
    max_version: int

    @property
    def record_count(self) -> int:
        """The share of this page in the `record_count` of `finish_restore`."""
        return sum(not _SCANNER.decode(record).get("deleted") for record in self.records)


def parse_backup_page(data: bytes) -> dict[str, Any]:
    """Parse a response except for the elements of `records`, or raise ValueError."""
    text = data.decode()
    start = _RECORDS_START.search(text)
    if start is None:
        raise ValueError("the response has no records array")
    records, end = [], start.end()
    while separator := _SEPARATOR.match(text, end):
        if text.startswith("]", separator.end()):
            break
        _, end = _SCANNER.raw_decode(text, separator.end())
        records.append(text[separator.end() : end])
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

"""Splits operations into requests, and retries them under idempotency keys."""

import hashlib
import secrets
import threading
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from itertools import chain, islice
from typing import Any

from lagbound._call_start import Instant, read_clocks
from lagbound._errors import (
    BatchError,
    InvalidArgumentError,
    LagboundError,
    OutcomeUnknownError,
    UnavailableError,
    WriteResult,
    decode_error,
    mark_unknown,
)
from lagbound._operations import Operation, encode_operation
from lagbound._transport import Call, Policy, Transport

MAX_BATCH_SIZE = 1000
_MAX_BATCH_BYTES = 2 << 20
_MAX_CONCURRENCY = 4
# This is MaxWriteTimeout of the Go package api/lagbound/v1, so that no retry outlives its key.
_MAX_WRITE_TIMEOUT = 300.0


@dataclass(slots=True)
class _Entry:
    """An operation and what the attempts so far say about it."""

    result: WriteResult
    encoded: bytes = b""
    is_applied: bool = False
    may_be_applied: bool = False


@dataclass(slots=True)
class _Batch:
    """Consecutive operations, which take one request for each index of an idempotency key."""

    entries_by_key_index: dict[int, list[_Entry]] = field(default_factory=dict)
    ids: set[str] = field(default_factory=set)


class Writer:
    """One call to `Client.write`. Requests that share no id run concurrently."""

    def __init__(self, transport: Transport, idempotency_key: str | None, elastic: bool) -> None:
        self._transport = transport
        # A digest is a valid header value whatever the caller's key is.
        key = idempotency_key or secrets.token_hex(16)
        self._key = hashlib.sha256(key.encode()).hexdigest()
        self._is_repeatable = bool(idempotency_key)
        self._start = read_clocks()
        self._policy = Policy.BULK if elastic else Policy.IDEMPOTENT
        self._headers = {"Lagbound-Elastic": "true"} if elastic else {}
        self._prefix = b'{"elastic":true,"operations":[' if elastic else b'{"operations":['
        self._results: list[WriteResult] = []
        self._errors_by_id: dict[str, LagboundError] = {}
        self._has_full_batch = False
        self._iteration_error: LagboundError | None = None
        # Set once a whole request has failed, so that the rest do not each wait for the timeout.
        self._fatal_error: LagboundError | None = None
        # Requests that arrived too slowly are retried one at a time, so each has the whole link.
        self._upload_lock = threading.Lock()

    def write_operations(self, operations: Iterable[Operation]) -> list[WriteResult]:
        """Return one result for each operation, in order."""
        self._send_batches(self._split_batches(self._stop_at_error(operations)))
        # The class of the iterable's own error would say that nothing was applied.
        if self._iteration_error:
            raise BatchError(self._results, self._iteration_error) from self._iteration_error
        return self._results

    def _stop_at_error(self, operations: Iterable[Operation]) -> Iterator[Operation]:
        try:
            yield from operations
        except LagboundError as error:
            if not self._has_full_batch:
                raise
            self._iteration_error = error

    def _send_batches(self, batches: Iterator[_Batch]) -> None:
        head = list(islice(batches, 2))
        if len(head) == 1:
            self._send_batch(head[0])
            return
        in_flight: deque[tuple[set[str], Future[None]]] = deque()
        with ThreadPoolExecutor(_MAX_CONCURRENCY, "lagbound-write") as executor:
            for batch in chain(head, batches):
                while len(in_flight) == _MAX_CONCURRENCY or not all(
                    ids.isdisjoint(batch.ids) for ids, _ in in_flight
                ):
                    in_flight.popleft()[1].result()
                try:
                    in_flight.append((batch.ids, executor.submit(self._send_batch, batch)))
                except RuntimeError:
                    # The main thread has ended, or no thread could start. In the second case the
                    # batch is queued, and an earlier thread may send it before shutdown returns.
                    executor.shutdown()
                    self._send_batch(batch)
            for _, future in in_flight:
                future.result()

    def _split_batches(self, operations: Iterable[Operation]) -> Iterator[_Batch]:
        """Give the operations on one id another key index in each request.

        A repeated call may omit or reorder ids, so there the index counts the earlier operations
        on the id. Otherwise a batch has one index, and is one request.
        """
        batch, start, byte_count = _Batch(), 0, 0
        counts_by_id: Counter[str] = Counter()
        is_packed = self._transport.accepts_packed_embeddings()
        for index, operation in enumerate(operations):
            if index - start == MAX_BATCH_SIZE or byte_count >= _MAX_BATCH_BYTES:
                self._has_full_batch = True
                yield batch
                batch, start, byte_count = _Batch(), index, 0
                is_packed = self._transport.accepts_packed_embeddings()
            entry = _Entry(WriteResult(operation.id))
            try:
                entry.encoded = encode_operation(operation, is_packed)
            except InvalidArgumentError as error:
                entry.result.error = error
            self._results.append(entry.result)
            key_index = start
            if self._is_repeatable:
                key_index = counts_by_id[operation.id]
                counts_by_id[operation.id] += 1
            batch.entries_by_key_index.setdefault(key_index, []).append(entry)
            batch.ids.add(operation.id)
            byte_count += len(entry.encoded)
        if batch.ids:
            yield batch

    def _send_batch(self, batch: _Batch) -> None:
        """Send the entries of `batch` and remove them, so a second call sends nothing."""
        for key_index in sorted(batch.entries_by_key_index):
            entries = batch.entries_by_key_index.pop(key_index)
            self._send_unless_blocked(f"{self._key}/{key_index}", entries)

    def _send_unless_blocked(self, key: str, entries: list[_Entry]) -> None:
        sendable = []
        for entry in entries:
            result = entry.result
            if result.error is not None:
                self._errors_by_id.setdefault(result.id, result.error)
            elif blocker := self._errors_by_id.get(result.id) or self._fatal_error:
                is_unknown = isinstance(blocker, OutcomeUnknownError)
                error_class = UnavailableError if is_unknown else type(blocker)
                result.error = error_class(f"not sent, because an earlier one failed: {blocker}")
            else:
                sendable.append(entry)
        if sendable:
            with ExitStack() as cleanup:
                self._send_entries(key, sendable, cleanup)
        for entry in sendable:
            result = entry.result
            if result.error is not None:
                if entry.may_be_applied:
                    result.error = mark_unknown(result.error)
                self._errors_by_id.setdefault(result.id, result.error)

    def _send_entries(self, key: str, entries: list[_Entry], cleanup: ExitStack) -> None:
        """A retry resends every operation of an id, since the cluster counts their positions."""
        now = read_clocks()
        # Any call with the caller's key may be a repeat, so its requests share one limit.
        start = self._start if self._is_repeatable else now
        elapsed = max(now.monotonic - start.monotonic, now.wall - start.wall)
        if elapsed >= _MAX_WRITE_TIMEOUT:
            for entry in entries:
                entry.result.error = InvalidArgumentError(
                    f"not sent, because a write with idempotency_key has lasted {elapsed:.0f} s, "
                    f"expected under {_MAX_WRITE_TIMEOUT:.0f} s: use several calls and keys"
                )
            return
        timeout = min(self._transport.timeouts.total, _MAX_WRITE_TIMEOUT - elapsed)
        call = cleanup.enter_context(Call(self._transport, self._policy, timeout))
        has_upload_lock = False
        while True:
            request_error = self._attempt_entries(call, key, entries, start)
            first_errors: dict[str, LagboundError] = {}
            for entry in entries:
                if entry.result.error is not None:
                    first_errors.setdefault(entry.result.id, entry.result.error)
            retryable = {id: error for id, error in first_errors.items() if error.is_retryable}
            if not retryable:
                break
            entries = [entry for entry in entries if entry.result.id in retryable]
            request_error = request_error or retryable[entries[0].result.id]
            if not call.wait_for_retry(max(retryable.values(), key=lambda e: e.retry_after)):
                break
            if call.state.is_upload_serial and not has_upload_lock:
                remaining = max(0.0, call.get_remaining_time())
                if has_upload_lock := self._upload_lock.acquire(timeout=remaining):
                    cleanup.callback(self._upload_lock.release)
                if call.get_remaining_time() <= 0:
                    break
        self._fatal_error = self._fatal_error or request_error

    def _attempt_entries(
        self, call: Call, key: str, entries: list[_Entry], start: Instant
    ) -> LagboundError | None:
        """Record one attempt in `entries`, and return its error if the whole request failed."""
        body = self._prefix + b",".join([entry.encoded for entry in entries]) + b"]}"
        request_error, timeout = None, call.get_attempt_timeout()
        headers = {**self._headers, "Idempotency-Key": key}
        try:
            outcomes: list[dict[str, Any]] = self._transport.send_once(
                call, "POST", "/v1/write", body, timeout, headers, write_start=start
            ).get("results", [])
            if len(outcomes) != len(entries):
                raise OutcomeUnknownError(f"{len(outcomes)} results for {len(entries)} operations")
        except LagboundError as error:
            request_error, outcomes = error, [{}] * len(entries)
        for entry, outcome in zip(entries, outcomes, strict=True):
            result = entry.result
            if entry.is_applied:
                continue
            if "version" in outcome:
                result.version, result.found = outcome["version"], outcome["found"]
                result.applied = outcome.get("applied", True)  # Release 0.5.0 omits it.
                result.fields = outcome.get("fields", {})
                result.error, entry.is_applied = None, True
            else:
                result.error = request_error or decode_error(outcome["error"])
                entry.may_be_applied |= isinstance(result.error, OutcomeUnknownError)
        return request_error

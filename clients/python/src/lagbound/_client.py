"""The public operations."""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Self, Unpack
from urllib.parse import quote

import numpy as np
from numpy.typing import ArrayLike, NDArray

from lagbound._errors import BatchError, InvalidArgumentError, NotFoundError, WriteResult
from lagbound._facets import Facet, Facets, decode_facets
from lagbound._operations import Delete, Operation, Patch, Put
from lagbound._page import (
    Boost,
    CountOptions,
    OrderBy,
    PageOptions,
    TextQuery,
    decode_page,
    encode_order,
    encode_page_options,
)
from lagbound._results import (
    ChangePage,
    Count,
    Purge,
    Record,
    Records,
    Version,
    decode_changes,
    decode_missing_shards,
    decode_records,
    decode_text_match,
)
from lagbound._transport import Policy, Timeouts, Transport
from lagbound._updates import Updates, wait_for_job
from lagbound._values import (
    UNCHANGED,
    Consistency,
    Embeddings,
    Fields,
    Filter,
    Ids,
    Unchanged,
    convert_embeddings,
    convert_ids,
    encode_members,
    is_unread_embedding,
    narrow_embedding,
    reject_table,
)
from lagbound._writer import MAX_BATCH_SIZE, Writer

_MAX_FEED_WAIT = 30


class Client(Updates):
    """A connection pool to a cluster. It connects on first use, and threads may share it.

    Args:
        endpoints: HTTP addresses of one or more nodes, as a sequence or separated by commas.
        token: The bearer token.
        ca_file: The PEM certificate of the cluster's CA. It makes https the default scheme.
        insecure: Allows sending the token without TLS to an address other than loopback.
        timeout: Seconds for each request, retries included.
        attempt_timeout: Seconds of silence after which a request goes to another endpoint.
        connect_timeout: Seconds of retries while no node has ever responded.
        retry_budget: With more requests in progress, one that has been OVERLOADED for 1 s fails.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str] = "127.0.0.1:7400",
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        insecure: bool = False,
        timeout: float = 30.0,
        attempt_timeout: float = 3.0,
        connect_timeout: float = 1.0,
        retry_budget: int = 256,
    ) -> None:
        timeouts = Timeouts(timeout, attempt_timeout, connect_timeout)
        if not (timeout > 0 and attempt_timeout > 0 and connect_timeout > 0):
            raise ValueError(f"the timeouts are {timeouts}, expected positive seconds")
        addresses = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self._transport = Transport(addresses, token, ca_file, timeouts, insecure, retry_budget)
        self._backup_affinities = {}

    def close(self) -> None:
        """Close the connections."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def write(
        self,
        operations: Iterable[Operation],
        *,
        idempotency_key: str | None = None,
        elastic: bool = False,
        raise_on_error: bool = True,
    ) -> list[WriteResult]:
        """Apply any number of operations, each atomic by itself, and return their results.

        Operations on one id apply in order, and once one fails, so do the later ones. Any
        failure raises BatchError, unless `raise_on_error` is off. An `elastic` write uses only
        the capacity that other writes leave. Repeating a call with the same `idempotency_key`
        within 10 minutes applies only what was not yet applied. A call with that key sends nothing
        after 5 minutes.
        """
        results = Writer(self._transport, idempotency_key, elastic).write_operations(operations)
        if raise_on_error and any(result.error is not None for result in results):
            raise BatchError(results)
        return results

    def _write_one(self, operation: Operation, idempotency_key: str | None) -> WriteResult:
        (result,) = self.write([operation], idempotency_key=idempotency_key, raise_on_error=False)
        if result.error is not None:
            raise result.error
        return result

    def put(
        self,
        id: str,
        *,
        fields: Fields | None = None,
        embedding: ArrayLike | Unchanged | None = None,
        embeddings: Embeddings | None = None,
        payload: object = None,
        if_version: int | None = None,
        clear_embedding: bool = False,
        source_version: int | None = None,
        idempotency_key: str | None = None,
    ) -> Version:
        """Create or replace a record, and return its version. `if_version=0` only creates.

        The stored embedding is kept if `embedding` is UNCHANGED, or is that of a record that was
        read without `with_embedding`. If `embedding` is None and the record has one, the put is
        refused, unless `clear_embedding` is set or `embeddings` has a value. A put keeps the named
        embeddings that `embeddings` omits, and None there removes one.
        """
        put = Put(id, fields=fields, embedding=embedding, payload=payload, if_version=if_version)
        put.clear_embedding, put.embeddings = clear_embedding, embeddings
        put.source_version = source_version
        result = self._write_one(put, idempotency_key)
        return Version(result.version, result.applied)

    def put_many(
        self,
        ids: Ids,
        embeddings: ArrayLike | None = None,
        *,
        named_embeddings: Mapping[str, ArrayLike] | None = None,
        fields: Sequence[Fields | None] | None = None,
        payloads: Sequence[object] | None = None,
        clear_embedding: bool = False,
        idempotency_key: str | None = None,
        elastic: bool = False,
    ) -> NDArray[np.int64]:
        """Put one record for each id and row of `embeddings`, and return the versions.

        `named_embeddings` has such a matrix for each name.
        """
        id_list = convert_ids(ids)
        has_unread = isinstance(embeddings, list | tuple) and any(
            is_unread_embedding(row) for row in embeddings
        )
        matrix: Any = embeddings
        if embeddings is not None and not has_unread:
            matrix = convert_embeddings("embeddings", embeddings, 2)
        named = {
            name: convert_embeddings(f"named_embeddings.{name}", rows, 2)
            for name, rows in (named_embeddings or {}).items()
        }
        arguments = {"embeddings": matrix, "fields": fields, "payloads": payloads}
        arguments.update((f"named_embeddings.{name}", rows) for name, rows in named.items())
        columns: list[Any] = []
        for name, column in arguments.items():
            reject_table(name, column)
            if isinstance(column, dict | str):
                raise InvalidArgumentError(f"{name} is a {type(column).__name__}, expected a list")
            if column is not None and len(column) != len(id_list):
                raise InvalidArgumentError(
                    f"{name} has {len(column)} rows, expected {len(id_list)} as in ids"
                )
            columns.append([None] * len(id_list) if column is None else column)
        operations = (
            Put(
                id,
                fields=row_fields,
                embedding=embedding,
                embeddings=dict(zip(named, named_rows, strict=True)),
                payload=payload,
                clear_embedding=clear_embedding,
            )
            for id, embedding, row_fields, payload, *named_rows in zip(
                id_list, *columns, strict=True
            )
        )
        results = self.write(operations, idempotency_key=idempotency_key, elastic=elastic)
        return np.array([result.version for result in results], dtype=np.int64)

    def patch(
        self,
        id: str,
        *,
        fields: Fields | None = None,
        embedding: ArrayLike | Unchanged | None = UNCHANGED,
        embeddings: Embeddings | None = None,
        payload: object = UNCHANGED,
        if_version: int | None = None,
        idempotency_key: str | None = None,
        upsert: bool = False,
        source_version: int | None = None,
        increment: Mapping[str, int] | None = None,
    ) -> Version:
        """Change the given parts of a record, and return its version. None clears.

        The record must exist, unless `upsert` is set. `increment` adds to int64 fields, and
        the result's `fields` has their new values.
        """
        edit = Patch(id, fields=fields, embedding=embedding, payload=payload, if_version=if_version)
        edit.upsert, edit.embeddings = upsert, embeddings
        edit.source_version, edit.increment = source_version, increment
        result = self._write_one(edit, idempotency_key)
        return Version(result.version, result.applied, result.fields)

    def delete(
        self,
        id: str,
        *,
        if_version: int | None = None,
        source_version: int | None = None,
        idempotency_key: str | None = None,
    ) -> bool:
        """Remove a record, and return whether it existed and was removed."""
        delete = Delete(id, if_version=if_version, source_version=source_version)
        result = self._write_one(delete, idempotency_key)
        return result.found and result.applied

    def get(self, id: str) -> Record:
        """Read a record with its embedding, linearizably, or raise NotFoundError."""
        (record,) = self.read([id], with_embedding=True)
        if record is None:
            raise NotFoundError(f"record {id!r} does not exist")
        return record

    def read(self, ids: Ids, *, with_embedding: bool = False) -> list[Record | None]:
        """Read any number of records, each linearizably. An absent one is None."""
        id_list = convert_ids(ids)
        results: list[Record | None] = []
        for start in range(0, len(id_list), MAX_BATCH_SIZE):
            batch = id_list[start : start + MAX_BATCH_SIZE]
            objects = self._post("/v1/read", ids=batch, with_embedding=with_embedding)["records"]
            present = [item for item in objects if item is not None]
            found = iter(decode_records(present, with_embedding))
            results.extend(None if item is None else next(found) for item in objects)
        return results

    def query(
        self,
        filter: Filter | None = None,
        *,
        order_by: OrderBy | None = None,
        descending: bool = False,
        limit: int = 100,
        cursor: str | None = None,
        consistency: Consistency = "bounded",
        allow_partial: bool = False,
        with_embedding: bool = False,
        **options: Unpack[PageOptions],
    ) -> Records:
        """Return one page of the records that match `filter`, after `cursor` if it is given."""
        response = self._post(
            "/v1/query",
            filter=filter,
            order_by=encode_order(order_by, descending),
            limit=limit,
            cursor=cursor,
            consistency=consistency,
            allow_partial=allow_partial,
            with_embedding=with_embedding,
            **encode_page_options(options),
        )
        return decode_page(response, with_embedding, options)

    def iterate_records(
        self,
        filter: Filter | None = None,
        *,
        order_by: OrderBy | None = None,
        descending: bool = False,
        page_size: int = 1000,
        consistency: Consistency = "bounded",
        with_embedding: bool = False,
    ) -> Iterator[Record]:
        """Yield every match. A record that does not change meanwhile appears exactly once.

        It raises InvalidArgumentError if a limit on completions or corrections cuts the matches.
        """
        cursor = None
        while True:
            page = self.query(
                filter,
                order_by=order_by,
                descending=descending,
                limit=page_size,
                cursor=cursor,
                consistency=consistency,
                with_embedding=with_embedding,
            )
            if page.incomplete_terms:
                raise InvalidArgumentError(
                    "a limit on completions or corrections has cut the matches of $text; "
                    "use a longer prefix, or page with query to accept that"
                )
            yield from page
            if (cursor := page.next_cursor) is None:
                return

    def count(
        self,
        filter: Filter | None = None,
        *,
        consistency: Consistency = "bounded",
        allow_partial: bool = False,
        **options: Unpack[CountOptions],
    ) -> Count:
        """Return the number of records that match `filter`."""
        response = self._post(
            "/v1/count",
            filter=filter,
            consistency=consistency,
            allow_partial=allow_partial,
            **options,
        )
        count = Count(response["count"], *decode_missing_shards(response))
        count.text_match, count.corrections, count.incomplete_terms = decode_text_match(response)
        count.estimated = response.get("estimated", False)
        return count

    def count_facets(
        self,
        facets: Mapping[str, Facet],
        filter: Filter | None = None,
        *,
        consistency: Consistency = "bounded",
        allow_partial: bool = False,
        **options: Unpack[CountOptions],
    ) -> Facets:
        """Count the records that match `filter`, by the values of the fields in `facets`."""
        response = self._post(
            "/v1/facets",
            facets=facets,
            filter=filter,
            consistency=consistency,
            allow_partial=allow_partial,
            **options,
        )
        return decode_facets(response)

    def search(
        self,
        embedding: ArrayLike | None = None,
        *,
        text: str | TextQuery | None = None,
        like_id: str | None = None,
        using: str | None = None,
        k: int = 10,
        filter: Filter | None = None,
        ef: int | None = None,
        exact: bool = False,
        max_distance: float | None = None,
        boosts: Sequence[Boost] | None = None,
        group_by: str | None = None,
        group_limit: int = 1,
        cursor: str | None = None,
        consistency: Consistency = "bounded",
        allow_partial: bool = False,
        with_embedding: bool = False,
        **options: Unpack[PageOptions],
    ) -> Records:
        """Return the `k` best matches of `text`, or the nearest to `embedding` or record `like_id`.

        With `text` and one of the others, the two rankings are fused.
        `using` names another embedding than the default one. `boosts` multiply the scores.
        `cursor` is the `next_cursor` of the previous page. All pages together have at most
        `group_limit` records for each value of the field `group_by`.
        """
        if group_limit != 1 and group_by is None:
            raise InvalidArgumentError(f"group_limit is {group_limit}, which requires group_by")
        response = self._post(
            "/v1/search",
            embedding=None
            if embedding is None
            else narrow_embedding(convert_embeddings("embedding", embedding, 1)),
            text=text,
            like_id=like_id,
            using=using,
            k=k,
            filter=filter,
            ef=ef,
            exact=exact,
            max_distance=max_distance,
            boosts=boosts,
            group_by=None if group_by is None else {"field": group_by, "limit": group_limit},
            cursor=cursor,
            consistency=consistency,
            allow_partial=allow_partial,
            with_embedding=with_embedding,
            **encode_page_options(options),
        )
        return decode_page(response, with_embedding, options)

    def suggest(self, prefix: str, *, limit: int = 10) -> list[str]:
        """Return `prefix` with its last word completed, the most frequent completion first."""
        return list(self._post("/v1/suggest", prefix=prefix, limit=limit)["suggestions"])

    def preview_purge(self, filter: Filter) -> int:
        """Return the number of records that a purge would delete, and delete nothing."""
        return int(self._post("/v1/purges", filter=filter, dry_run=True)["count"])

    def create_purge(self, filter: Filter, *, max_count: int | None = None) -> str:
        """Start deleting every record that matches `filter`, and return the purge's id.

        It raises InvalidArgumentError, and deletes nothing, if more than `max_count` records match.
        A call starts at most one purge: until an upgrade to 0.7.0 is finalized, an unknown outcome
        is not retried.
        """
        body = encode_members(filter=filter, max_count=max_count)
        return str(self._transport.create_job("/v1/purges", body)["purge_id"])

    def _call_purge(self, method: str, purge_id: str, policy: Policy) -> Purge:
        path = f"/v1/purges/{quote(purge_id, safe='')}"
        response = self._transport.send(method, path, policy=policy)
        return Purge(
            purge_id,
            response["state"],
            response["deleted_count"],
            response.get("filter"),
            response.get("created_at", ""),
        )

    def get_purge(self, purge_id: str) -> Purge:
        """Return the progress of a purge."""
        return self._call_purge("GET", purge_id, Policy.READ)

    def cancel_purge(self, purge_id: str) -> Purge:
        """Stop a purge. Records that it has deleted stay deleted."""
        return self._call_purge("DELETE", purge_id, Policy.IDEMPOTENT)

    def wait_for_purge(self, purge_id: str, *, timeout: float | None = None) -> Purge:
        """Return once the purge is done or canceled, or raise TimeoutError after `timeout` s."""
        return wait_for_job(self.get_purge, purge_id, timeout)

    def read_changes(
        self,
        cursor: str | None = None,
        *,
        limit: int | None = None,
        wait: float = 0.0,
        with_embedding: bool = False,
        with_payload: bool = False,
        partition: tuple[int, int] | None = None,
        with_existing: bool = False,
    ) -> ChangePage:
        """Return the changes after `cursor`, waiting up to `wait` seconds (at most 30) for one.

        Without `cursor`, it returns a cursor for the present. It raises CursorExpiredError once
        the changes are past retention. A first cursor with `partition=(index, count)` follows one
        of `count` equal shares of the ids. One with `with_existing` also returns each record that
        exists, before its later changes.
        """
        if not 0 <= wait <= _MAX_FEED_WAIT:
            raise InvalidArgumentError(f"wait is {wait}, expected 0 to {_MAX_FEED_WAIT} seconds")
        body = encode_members(
            cursor=cursor,
            limit=limit,
            wait_ms=round(1000 * wait),
            partition=partition and {"index": partition[0], "count": partition[1]},
            with_existing=with_existing or None,  # A node of release 0.5.0 refuses the key.
            with_embedding=with_embedding,
            with_payload=with_payload,
        )
        response = self._transport.send("POST", "/v1/changes", body, wait=wait)
        return decode_changes(response, with_embedding, with_payload)

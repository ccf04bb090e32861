"""The calls that concern the whole cluster: status, schema, backup and restore."""

from collections.abc import Iterable, Sequence
from numbers import Real
from typing import Any, cast
from urllib.parse import quote

from lagbound._backup import BackupPage, batch_records, parse_backup_page
from lagbound._results import Expiry, Schema, Status, Verification
from lagbound._transport import Affinity, Policy, Transport
from lagbound._values import ElementType, FieldType, Metric, encode_members

_MAX_CURSOR_COUNT = 4096
_RECORD_FORMAT = 2


class Administration:
    """The base of `Client`. Every method but `get_status` needs an admin token."""

    _transport: Transport
    _backup_affinities: dict[str | None, Affinity]
    """The endpoint that returned each unread cursor."""

    def _post(self, path: str, policy: Policy = Policy.READ, **members: object) -> dict[str, Any]:
        is_count = path in ("/v1/count", "/v1/facets") or "dry_run" in members
        awaits_index = is_count or members.get("consistency") == "strong"
        awaits_index = awaits_index or bool(members.get("count"))
        body, timeout_ms = encode_members(**members), members.get("timeout_ms")
        timeout = float(timeout_ms) / 1000 if isinstance(timeout_ms, Real) else None
        return self._transport.send(
            "POST", path, body, policy, awaits_index=awaits_index, server_timeout=timeout
        )

    def get_status(self) -> Status:
        """Return the nodes, shards and schema."""
        return cast(Status, self._transport.send("GET", "/v1/status"))

    def verify(self) -> Verification:
        """Compare every index with its base data, and replicas with each other."""
        return cast(Verification, self._post("/v1/verify", Policy.LONG_RUNNING))

    def finalize_upgrade(self) -> None:
        """Activate the features of the nodes' release. No rollback is possible after this."""
        self._transport.send("POST", "/v1/finalize-upgrade", None, Policy.IDEMPOTENT)

    def _call_index(self, method: str, field: str, body: bytes | None) -> None:
        path = f"/v1/indexes/{quote(field, safe='')}"
        self._transport.send(method, path, body, Policy.IDEMPOTENT)

    def add_index(
        self,
        field: str,
        type: FieldType,
        *,
        weight: float | None = None,
        mean_length: float | None = None,
    ) -> None:
        """Declare `field` if it is new, and start building its index.

        `get_status()["indexes"]` reports the progress. `weight` and `mean_length` replace those of
        a text field.
        """
        body = encode_members(type=type, weight=weight, mean_length=mean_length)
        self._call_index("PUT", field, body)

    def set_text(
        self, *, language: str | None = None, synonyms: Sequence[Sequence[str]] = ()
    ) -> None:
        """Replace both text settings. Synonyms apply at once, and a language is built online."""
        body = encode_members(language=language, synonyms=synonyms)
        self._transport.send("PUT", "/v1/text", body, Policy.IDEMPOTENT)

    def drop_index(self, field: str) -> None:
        """Free the index of `field`. Its values stay stored and writable."""
        self._call_index("DELETE", field, None)

    def add_embedding(
        self,
        name: str,
        dimensions: int,
        *,
        metric: Metric = "cosine",
        element_type: ElementType = "float32",
    ) -> None:
        """Declare a named embedding, and return once it can be written and searched."""
        body = encode_members(dimensions=dimensions, metric=metric, element_type=element_type)
        self._call_embedding("PUT", name, body)

    def drop_embedding(self, name: str) -> None:
        """Remove an embedding from all records, and free its memory and disk space."""
        self._call_embedding("DELETE", name, None)

    def _call_embedding(self, method: str, name: str, body: bytes | None) -> None:
        path = f"/v1/embeddings/{quote(name, safe='')}"
        self._transport.send(method, path, body, Policy.IDEMPOTENT)

    def set_expiry(
        self,
        field: str,
        *,
        interval_seconds: int | None = None,
        daily_at: str | None = None,
        allow_expired_majority: bool = False,
    ) -> Expiry:
        """Schedule purges of the records whose int64 `field`, in Unix seconds, has passed.

        Give either `interval_seconds`, or `daily_at` as a UTC time such as "03:30".
        A `field` other than the scheduled one raises InvalidArgumentError if more than half of
        its positive values have passed, unless `allow_expired_majority` is set. If such values
        are loaded later, the schedule is suspended, and `get_status` has a warning.
        """
        body = encode_members(
            field=field,
            interval_seconds=interval_seconds,
            daily_at=daily_at,
            allow_expired_majority=allow_expired_majority,
        )
        response = self._transport.send(
            "PUT", "/v1/expiry", body, Policy.IDEMPOTENT, awaits_index=True
        )
        return cast(Expiry, response["expiry"])

    def clear_expiry(self) -> None:
        """Remove the expiry schedule."""
        self._transport.send("DELETE", "/v1/expiry", policy=Policy.IDEMPOTENT)

    def read_backup(self, *, first_hash: int = 0, cursor: str | None = None) -> BackupPage:
        """Open a snapshot from `first_hash` to the end of its shard, or read the page at `cursor`.

        It raises NotFoundError if the snapshot is lost. Open it again, and discard its pages.
        Restore what `BackupPage.omit_dropped_embeddings` returns for each page.
        """
        # Another endpoint may be cut off from the snapshot's node, and would report it as lost.
        affinity = self._backup_affinities.pop(cursor, Affinity())
        body = encode_members(first_hash=first_hash, cursor=cursor, record_format=_RECORD_FORMAT)
        page = self._transport.send(
            "POST", "/v1/backup/read", body, parse=parse_backup_page, affinity=affinity
        )
        if len(self._backup_affinities) >= _MAX_CURSOR_COUNT:
            self._backup_affinities.clear()
        if page["next_cursor"]:
            self._backup_affinities[page["next_cursor"]] = affinity
        return BackupPage(
            page["records"],
            page["next_cursor"] or None,
            page["last_hash"],
            page["max_version"],
            page["embeddings"],
        )

    def begin_restore(self, backup_id: str, schema: Schema, max_version: int) -> bool:
        """Reserve an empty cluster for one backup, and return whether that is already restored.

        `max_version` is the highest among the backup's pages. The cluster adopts the text settings
        of `schema` if it has none.
        """
        response = self._post(
            "/v1/restore/begin",
            Policy.IDEMPOTENT,
            backup_id=backup_id,
            schema=schema,
            max_version=max_version,
        )
        return bool(response["done"])

    def restore_records(self, backup_id: str, records: Iterable[str]) -> None:
        """Create those of any number of `BackupPage.records` that are absent, with versions."""
        for batch in batch_records(records):
            self._post("/v1/restore/records", Policy.BULK, backup_id=backup_id, records=batch)

    def finish_restore(self, backup_id: str, record_count: int) -> int:
        """Open the cluster for writes if it has `record_count` records, and return their number."""
        response = self._post(
            "/v1/restore/finish", Policy.IDEMPOTENT, backup_id=backup_id, record_count=record_count
        )
        return int(response["record_count"])

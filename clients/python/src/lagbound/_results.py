"""Result types, and their conversion from JSON."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from types import MappingProxyType
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, NotRequired, Self, TypeAlias, TypedDict

import numpy as np
from numpy.typing import NDArray

from lagbound._values import UNCHANGED, UNREAD_EMBEDDING, ElementType, FieldType, Metric

if TYPE_CHECKING:
    from lagbound._facets import Facets

# JSON numbers are parsed as float64. The shortest text of one float32 magnitude lands on
# the midpoint between two float32 values, from where a cast rounds to the wrong one.
_MIDPOINT = 7.038531e-26
_MIDPOINT_SOURCE = np.uint32(0x15AE43FD).view(np.float32)

PurgeState: TypeAlias = Literal["running", "done", "canceled"]
TextMatch: TypeAlias = Literal["all", "any"]


@dataclass(slots=True, eq=False)
class Record:
    """A record. `distance` is None outside a vector ranking, and `score` without text or boosts.

    `embedding` is None if the record has none. After a read, query or search without
    `with_embedding` it is an empty array, which makes a write keep the stored embedding.
    `embeddings` has the named embeddings that were read. In a change, None is a removed one.
    """

    id: str
    version: int
    fields: dict[str, str | int | float | list[str] | dict[str, float]]
    embedding: NDArray[np.float32] | None = None
    payload: Any = None
    distance: float | None = None
    score: float | None = field(default=None, kw_only=True)
    source_version: int | None = field(default=None, kw_only=True)
    embeddings: dict[str, NDArray[np.float32] | None] = field(default_factory=dict, kw_only=True)


class HashRange(NamedTuple):
    """An interval of key hashes that includes both ends."""

    first_hash: int
    last_hash: int

    def contains_id(self, record_id: str) -> bool:
        """Return whether the record called `record_id` is in the range."""
        key_hash = int.from_bytes(hashlib.sha256(record_id.encode()).digest()[:8], "big")
        return self.first_hash <= key_hash <= self.last_hash


class NodeProfile(TypedDict):
    node: str
    plan: str
    work: dict[str, int]
    stage_us: dict[str, int]


class Profile(TypedDict):
    """Where the time of a query or search went."""

    total_us: int
    nodes: list[NodeProfile]


class MatchDetails:
    """How the matches of a request were found and counted.

    `text_match` is None without a text query. `corrections` maps each corrected word to the words
    that it also matches. With `incomplete_terms`, a limit on expansions may have cut the matches.
    `estimated` means that more records than `sample_size` match.
    """

    text_match: TextMatch | None = None
    corrections: Mapping[str, list[str]] = MappingProxyType({})
    incomplete_terms: bool = False
    estimated: bool = False


class Records(list[Record], MatchDetails):
    """The records of a query or search.

    `next_cursor` continues after a full page. `missing_ranges` has the keys that
    `allow_partial` skipped, and `missing_shards` is a hint at their shards. With
    `missing_shards_unconfirmed`, it may lack shards that have split from a listed one.
    `match_count`, `facets` and `profile` are None unless the request asks for them.
    """

    match_count: int | None = None
    facets: "Facets | None" = None
    profile: Profile | None = None

    def __init__(
        self,
        records: Iterable[Record] = (),
        next_cursor: str | None = None,
        missing_shards: Sequence[int] = (),
        missing_shards_unconfirmed: bool = False,
        missing_ranges: Sequence[HashRange] = (),
    ) -> None:
        super().__init__(records)
        self.next_cursor = next_cursor
        self.missing_ranges = missing_ranges
        self.missing_shards = missing_shards
        self.missing_shards_unconfirmed = missing_shards_unconfirmed

    @property
    def ids(self) -> list[str]:
        """The id of each record."""
        return [record.id for record in self]

    @property
    def scores(self) -> NDArray[np.float64]:
        """The score of each result of a search with text or boosts."""
        return np.array([record.score for record in self], dtype=np.float64)

    @property
    def distances(self) -> NDArray[np.float32]:
        """The distance of each search result."""
        return np.array([record.distance for record in self], dtype=np.float32)

    @property
    def embeddings(self) -> NDArray[np.float32]:
        """A matrix with one row for each record. Raises ValueError if one has no embedding."""
        return self.get_embeddings("default")

    def get_embeddings(self, name: str) -> NDArray[np.float32]:
        """Return the matrix of the embedding `name`, like `embeddings`."""
        rows = []
        for record in self:
            row = record.embedding if name == "default" else record.embeddings.get(name)
            if row is None or row.size == 0:
                raise ValueError(f"record {record.id!r} has no embedding, or with_embedding is off")
            rows.append(row)
        return np.array(rows) if rows else np.empty((0, 0), dtype=np.float32)


class Version(int):
    """The version that a put or patch returns. The attributes are those of WriteResult."""

    applied: bool
    fields: dict[str, int]

    def __new__(
        cls, version: int, applied: bool = True, fields: dict[str, int] | None = None
    ) -> Self:
        result = super().__new__(cls, version)
        result.applied, result.fields = applied, fields or {}
        return result


class Count(int, MatchDetails):
    """A number of records. `missing_ranges` has the keys that `allow_partial` skipped."""

    missing_ranges: Sequence[HashRange]
    missing_shards: Sequence[int]
    missing_shards_unconfirmed: bool

    def __new__(
        cls,
        count: int,
        missing_shards: Sequence[int] = (),
        missing_shards_unconfirmed: bool = False,
        missing_ranges: Sequence[HashRange] = (),
    ) -> Self:
        result = super().__new__(cls, count)
        result.missing_ranges = missing_ranges
        result.missing_shards = missing_shards
        result.missing_shards_unconfirmed = missing_shards_unconfirmed
        return result


@dataclass(frozen=True, slots=True)
class Purge:
    """The progress of a purge. `created_at` is an RFC 3339 time. A filter above 4 KiB is None."""

    id: str
    state: PurgeState
    deleted_count: int
    filter: dict[str, Any] | None = field(default=None, compare=False)
    created_at: str = field(default="", compare=False)


@dataclass(frozen=True, slots=True)
class Change:
    """One entry of the change feed. `record` has the id, version and fields after the change.

    `superseded` means that the payload is unknown, because a later change to the id follows.
    An embedding that the change omits is an empty array, and such a payload is UNCHANGED.
    A write that is given either keeps the stored value.
    `committed_at` is an RFC 3339 time. `existing` marks a record that `with_existing` returns.
    """

    record: Record
    deleted: bool
    embedding_changed: bool
    superseded: bool
    changed_embeddings: Sequence[str] = field(default=(), kw_only=True)
    committed_at: str | None = field(default=None, kw_only=True)
    created: bool = field(default=False, kw_only=True)
    purge_id: str | None = field(default=None, kw_only=True)
    update_id: str | None = field(default=None, kw_only=True)
    existing: bool = field(default=False, kw_only=True)


@dataclass(frozen=True, slots=True)
class ChangePage:
    """Changes, and the cursor after them. The changes of `missing_ranges` follow in later pages."""

    changes: list[Change]
    cursor: str
    missing_shards: Sequence[int]
    missing_shards_unconfirmed: bool = False
    missing_ranges: Sequence[HashRange] = ()


class EmbeddingParameters(TypedDict):
    dimensions: int
    metric: Metric
    element_type: ElementType


class TextSettings(TypedDict):
    language: str
    synonyms: list[list[str]]


class Schema(TypedDict):
    """With `no_default_embedding`, `dimensions` is 0, and `metric` and `element_type` are empty."""

    dimensions: int
    metric: Metric | Literal[""]
    element_type: NotRequired[ElementType | Literal[""]]
    no_default_embedding: NotRequired[bool]
    embeddings: NotRequired[dict[str, EmbeddingParameters]]
    fields: dict[str, FieldType]
    field_options: NotRequired[dict[str, dict[str, float]]]
    text: NotRequired[TextSettings]
    text_analyzer_version: NotRequired[int]
    text_index_language: NotRequired[str]


class BackupEmbeddings(TypedDict):
    """The embeddings of one version of the schema. A name that is added again has a new serial."""

    schema_version: int
    declared: dict[str, EmbeddingParameters]
    serials: dict[str, int]
    last_serial: int


class NodeStatus(TypedDict):
    name: str
    state: Literal["live", "down", "decommissioning"]
    replica_count: int
    memory_bytes: int
    memory_limit_bytes: int
    peak_memory_bytes: int
    cpu_seconds: float
    record_count: int
    record_capacity: int
    tombstone_count: int
    search_recall: float | None
    disk_bytes: int
    disk_capacity_bytes: int
    written_bytes: int
    zone: str
    grpc_address: str
    http_address: str
    refusal_counts: dict[str, int]


class ReplicaStatus(TypedDict):
    node: str
    state: Literal["serving", "recovering", "down"]
    index_lag_ms: int
    removing_embeddings: bool


class ShardStatus(TypedDict):
    id: int
    leader: str
    replicas: list[ReplicaStatus]
    record_count: int


class IndexStatus(TypedDict):
    field: str
    state: Literal["building", "ready", "dropped"]
    progress: float
    weight: NotRequired[float]
    mean_length: NotRequired[float]
    rebuilding: NotRequired[bool]


class Expiry(TypedDict):
    """The expiry schedule. `next_run_at` is in Unix seconds."""

    field: str
    interval_seconds: int
    daily_at: str
    next_run_at: int
    last_purge_id: str
    suspended: bool


class PurgeStatus(TypedDict):
    purge_id: str
    state: PurgeState
    deleted_count: int
    filter: dict[str, Any] | None
    created_at: str


class UpdateStatus(TypedDict):
    update_id: str
    state: PurgeState
    updated_count: int
    failed_count: int
    filter: dict[str, Any] | None
    created_at: str


class PendingUpgrade(TypedDict):
    """The nodes that keep the upgrade to `release` from being finalized."""

    release: str
    outdated_nodes: list[str]
    down_nodes: list[str]
    postponing_nodes: list[str]


class Status(TypedDict):
    """The response of GET /v1/status. `record_count` leaves out `missing_shards`."""

    record_count: int
    max_index_lag_ms: int
    tombstone_count: int
    search_recall: float | None
    nodes: list[NodeStatus]
    shards: list[ShardStatus]
    schema: Schema
    embeddings: NotRequired[BackupEmbeddings]
    lag_bound_ms: int
    warnings: list[str]
    indexes: list[IndexStatus]
    expiry: Expiry | None
    purges: list[PurgeStatus]
    updates: list[UpdateStatus]
    restoring_backup_id: str
    has_source_versions: bool
    cluster_version: str
    pending_upgrade: PendingUpgrade | None
    missing_shards: list[int]


class Verification(TypedDict):
    """The response of POST /v1/verify."""

    consistent: bool
    record_count: int
    missing_count: int
    stale_count: int
    duplicate_count: int
    unreachable_count: int
    diverged_replica_count: int


def _decode_embeddings(rows: list[list[float]]) -> NDArray[np.float32]:
    parsed = np.fromiter(chain.from_iterable(rows), np.float64, len(rows) * len(rows[0]))
    matrix = parsed.astype(np.float32)
    matrix[parsed == _MIDPOINT] = _MIDPOINT_SOURCE
    matrix[parsed == -_MIDPOINT] = -_MIDPOINT_SOURCE
    return matrix.reshape(len(rows), -1)


def decode_records(
    objects: Sequence[Mapping[str, Any]], with_embedding: bool = True
) -> list[Record]:
    """Convert JSON records. Their embeddings are the rows of one matrix."""
    rows = [item["embedding"] for item in objects if "embedding" in item]
    embeddings = iter(_decode_embeddings(rows) if rows else ())
    omitted = None if with_embedding else UNREAD_EMBEDDING
    return [
        Record(
            item["id"],
            item["version"],
            item["fields"],
            next(embeddings) if "embedding" in item else omitted,
            item.get("payload"),
            item.get("distance"),
            score=item.get("score"),
            source_version=item.get("source_version"),
            embeddings={
                name: None if values is None else _decode_embeddings([values])[0]
                for name, values in item.get("embeddings", {}).items()
            },
        )
        for item in objects
    ]


def decode_changes(
    response: Mapping[str, Any], with_embedding: bool, with_payload: bool
) -> ChangePage:
    """Convert a response of the change feed."""
    items = response["changes"]
    changes = [
        Change(
            record,
            item["deleted"],
            item["embedding_changed"],
            item["superseded"],
            changed_embeddings=item.get("changed_embeddings", ()),
            committed_at=item.get("committed_at"),
            created=item.get("created", False),
            purge_id=item.get("purge_id"),
            update_id=item.get("update_id"),
            existing=item.get("existing", False),
        )
        for item, record in zip(
            items, decode_records([item["record"] for item in items]), strict=True
        )
    ]
    for change in changes:
        if change.deleted:
            continue
        if not (with_embedding and change.embedding_changed):
            change.record.embedding = UNREAD_EMBEDDING
        if not with_payload or change.superseded:
            change.record.payload = UNCHANGED
    return ChangePage(changes, response["cursor"], *decode_missing_shards(response))


def decode_missing_shards(
    response: Mapping[str, Any],
) -> tuple[Sequence[int], bool, Sequence[HashRange]]:
    """Return `missing_shards`, `missing_shards_unconfirmed` and `missing_ranges`."""
    ranges = [
        HashRange(int(hashes["first_hash"], 16), int(hashes["last_hash"], 16))
        for hashes in response.get("missing_ranges", ())
    ]
    return response["missing_shards"], response.get("missing_shards_unconfirmed", False), ranges


def decode_text_match(
    response: Mapping[str, Any],
) -> tuple[TextMatch | None, Mapping[str, list[str]], bool]:
    """Return `text_match`, `corrections` and `incomplete_terms`."""
    corrections = response.get("corrections", {})
    return response.get("text_match"), corrections, response.get("incomplete_terms", False)

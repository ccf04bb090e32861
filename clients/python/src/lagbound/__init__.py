"""Python client for Lagbound. Start with `Client`."""

from lagbound._backup import BackupPage
from lagbound._client import Client
from lagbound._errors import (
    BatchError,
    CapacityExceededError,
    CursorExpiredError,
    InvalidArgumentError,
    LagboundError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    UnauthenticatedError,
    UnavailableError,
    VersionConflictError,
    WriteResult,
)
from lagbound._facets import Facet, Facets, RangeCount
from lagbound._operations import Delete, Operation, Patch, Put
from lagbound._page import PageOptions, TextQuery
from lagbound._results import (
    Change,
    ChangePage,
    Count,
    Expiry,
    HashRange,
    Profile,
    Purge,
    Record,
    Records,
    Schema,
    Status,
    Verification,
    Version,
)
from lagbound._updates import Update
from lagbound._values import UNCHANGED, Consistency, Fields, Filter

__all__ = [
    "UNCHANGED",
    "BackupPage",
    "BatchError",
    "CapacityExceededError",
    "Change",
    "ChangePage",
    "Client",
    "Consistency",
    "Count",
    "CursorExpiredError",
    "Delete",
    "Expiry",
    "Facet",
    "Facets",
    "Fields",
    "Filter",
    "HashRange",
    "InvalidArgumentError",
    "LagboundError",
    "NotFoundError",
    "Operation",
    "OutcomeUnknownError",
    "OverloadedError",
    "PageOptions",
    "Patch",
    "PermissionDeniedError",
    "Profile",
    "Purge",
    "Put",
    "RangeCount",
    "Record",
    "Records",
    "Schema",
    "Status",
    "TextQuery",
    "UnauthenticatedError",
    "UnavailableError",
    "Update",
    "Verification",
    "Version",
    "VersionConflictError",
    "WriteResult",
]

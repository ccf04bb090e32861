"""Python client for Lagbound. Start with `Client`."""

from lagbound._client import Client
from lagbound._errors import (
    BatchError,
    CapacityExceededError,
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
from lagbound._operations import Delete, Operation, Patch, Put
from lagbound._results import Count, Purge, Record, Records, Status, Verification
from lagbound._values import UNCHANGED, Consistency, Fields, Filter

__all__ = [
    "UNCHANGED",
    "BatchError",
    "CapacityExceededError",
    "Client",
    "Consistency",
    "Count",
    "Delete",
    "Fields",
    "Filter",
    "InvalidArgumentError",
    "LagboundError",
    "NotFoundError",
    "Operation",
    "OutcomeUnknownError",
    "OverloadedError",
    "Patch",
    "PermissionDeniedError",
    "Purge",
    "Put",
    "Record",
    "Records",
    "Status",
    "UnauthenticatedError",
    "UnavailableError",
    "Verification",
    "VersionConflictError",
    "WriteResult",
]

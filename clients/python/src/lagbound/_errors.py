"""One exception class for each error code of the API."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any, ClassVar


class LagboundError(Exception):
    """A failed call or operation. A write was not applied, unless a subclass says otherwise.

    `retry_after` is the delay in seconds that the cluster requests before a retry.
    `reason` distinguishes causes that share a code, such as "INDEX_FULL", and is often empty.
    """

    code: ClassVar[str] = "UNKNOWN"
    is_retryable: ClassVar[bool] = False

    def __init__(self, message: str, retry_after: float = 0.0, reason: str = "") -> None:
        super().__init__(message)
        self.message = message
        self.retry_after = retry_after
        self.reason = reason


class InvalidArgumentError(LagboundError, ValueError):
    """The request is malformed or exceeds a limit."""

    code = "INVALID_ARGUMENT"


class UnauthenticatedError(LagboundError):
    """The token is missing or unknown."""

    code = "UNAUTHENTICATED"


class PermissionDeniedError(LagboundError):
    """The token's role does not allow the request."""

    code = "PERMISSION_DENIED"


class NotFoundError(LagboundError):
    """The record or purge does not exist."""

    code = "NOT_FOUND"


class VersionConflictError(LagboundError):
    """The record's version differs from `if_version`."""

    code = "VERSION_CONFLICT"


class OverloadedError(LagboundError):
    """The cluster refused the request until the timeout."""

    code = "OVERLOADED"
    is_retryable = True


class UnavailableError(LagboundError):
    """No node could serve the request before the timeout."""

    code = "UNAVAILABLE"
    is_retryable = True


class OutcomeUnknownError(LagboundError):
    """The write may have been applied. Only a retry with the same idempotency key settles it."""

    code = "OUTCOME_UNKNOWN"
    is_retryable = True


class CapacityExceededError(LagboundError):
    """The cluster has no room for the record."""

    code = "CAPACITY_EXCEEDED"


class CursorExpiredError(LagboundError):
    """The changes after a change feed cursor are past retention."""

    code = "CURSOR_EXPIRED"


_CLASSES_BY_CODE = {subclass.code: subclass for subclass in LagboundError.__subclasses__()}
_STATUSES_BY_CODE = {
    InvalidArgumentError.code: (400, 405, 413),
    UnauthenticatedError.code: (401,),
    PermissionDeniedError.code: (403,),
    NotFoundError.code: (404,),
    VersionConflictError.code: (409,),
    CursorExpiredError.code: (410,),
    OverloadedError.code: (429,),
    UnavailableError.code: (428, 503),
    OutcomeUnknownError.code: (504,),
    CapacityExceededError.code: (507,),
}


@dataclass(slots=True)
class WriteResult:
    """The outcome of one operation: its `error`, or else the new `version`.

    `found` says whether the record existed before the operation. `applied` is False if its
    `source_version` was not above the stored one. `fields` has the new values of `increment`.
    """

    id: str
    version: int = 0
    found: bool = False
    error: LagboundError | None = None
    applied: bool = field(default=False, compare=False)
    fields: dict[str, int] = field(default_factory=dict, compare=False)


class BatchError(LagboundError):
    """Some operations failed. The others were applied. `results` has one entry for each.

    `iteration_error`, unless None, ended the iterable of operations after those in `results`.
    """

    def __init__(
        self, results: list[WriteResult], iteration_error: LagboundError | None = None
    ) -> None:
        self.results = results
        self.iteration_error = iteration_error
        self.failures = [result for result in results if result.error is not None]
        message = f"{len(self.failures)} of {len(results)} operations failed"
        if self.failures:
            message += f", the first on id {self.failures[0].id!r} with {self.failures[0].error!r}"
        if iteration_error:
            message += f", the others were applied, and the iterable raised {iteration_error!r}"
        super().__init__(message)

    def __reduce__(self) -> tuple[type["BatchError"], tuple[object, ...]]:
        return BatchError, (self.results, self.iteration_error)


def is_node_error(status: int, error: object) -> bool:
    """Report whether a node sends the member `error` with `status`. Gateways have similar ones."""
    if not isinstance(error, dict) or "message" not in error:
        return False
    return status in _STATUSES_BY_CODE.get(str(error.get("code")), ())


def decode_error(error: Mapping[str, Any]) -> LagboundError:
    """Convert the `error` member of a response."""
    error_class = _CLASSES_BY_CODE.get(error["code"], LagboundError)
    retry_after = error.get("retry_after_ms", 0) / 1000
    return error_class(error["message"], retry_after, error.get("reason", ""))


def mark_unknown(error: LagboundError) -> LagboundError:
    """Return `error` as the failure of a write that an earlier attempt may have applied."""
    if isinstance(error, OutcomeUnknownError):
        return error
    return OutcomeUnknownError(
        f"an attempt may have been applied, and the last attempt failed with {error.code}: {error}",
        error.retry_after,
    )

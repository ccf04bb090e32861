"""Decides whether, when and where a failed attempt is repeated, without I/O, clocks or randomness.

The Go client has the same state machine, and both pass api/retry_scenarios.json.
"""

import math
from typing import NamedTuple

from lagbound._errors import LagboundError, OutcomeUnknownError, OverloadedError

# The limit is short so that writes resume soon after an election.
_MAX_BACKOFF = 0.15
# How long a call retries consecutive OverloadedErrors while its client exceeds the budget.
_OVERLOAD_TIMEOUT = 1.0


class RetryState(NamedTuple):
    """The policy of one call, followed by what `compute_next_action` updates. Times are seconds."""

    is_mutation: bool
    is_at_most_once: bool
    is_routed: bool
    """The first endpoint is the best for the request, even if it is overloaded."""
    timeout: float
    connect_timeout: float
    endpoint_count: int
    budget: int
    """Unless it is 0, bounds the backlog of calls, whose retries would sustain an overload."""

    attempt_timeout: float
    backoff: float = 0.01
    failure_count: int = 0
    may_be_applied: bool = False
    is_upload_serial: bool = False
    overload_deadline: float = math.inf


class Outcome(NamedTuple):
    """A failed attempt. `is_unreachable` means that no node has ever responded to the client."""

    failure: LagboundError
    duration: float
    elapsed: float
    is_unreachable: bool
    call_count: int
    jitter: float


class Action(NamedTuple):
    """A retry after `delay` seconds."""

    delay: float
    keeps_endpoint: bool


def compute_next_action(state: RetryState, outcome: Outcome) -> tuple[RetryState, Action | None]:
    """Return the state after `outcome`, and the retry, or None to report the failure."""
    failure = outcome.failure
    delay = max(state.backoff, failure.retry_after) * (1 + outcome.jitter / 2)
    is_unknown = state.is_mutation and isinstance(failure, OutcomeUnknownError)
    is_overloaded = isinstance(failure, OverloadedError)
    overload_deadline = min(state.overload_deadline, outcome.elapsed + _OVERLOAD_TIMEOUT)
    # A growing timeout lets a slow request finish.
    timeout_factor = 2 if outcome.duration >= state.attempt_timeout else 1
    state = state._replace(
        attempt_timeout=timeout_factor * state.attempt_timeout,
        backoff=min(2 * state.backoff, _MAX_BACKOFF),
        failure_count=state.failure_count + 1,
        may_be_applied=state.may_be_applied or is_unknown,
        is_upload_serial=state.is_upload_serial or failure.reason == "TRANSFER_TIMEOUT",
        overload_deadline=overload_deadline if is_overloaded else math.inf,
    )
    is_unreachable = outcome.is_unreachable and state.failure_count >= state.endpoint_count
    if (
        not failure.is_retryable
        or (is_unknown and state.is_at_most_once)
        or (is_unreachable and outcome.elapsed >= state.connect_timeout)
        or (0 < state.budget < outcome.call_count and outcome.elapsed >= state.overload_deadline)
        or outcome.elapsed + delay >= state.timeout
    ):
        return state, None
    return state, Action(delay, state.is_routed and is_overloaded)

"""Failover, and the execution of the decisions of `_retry`."""

import enum
import itertools
import math
import os
import random
import time
import uuid
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from http.client import HTTPException
from typing import Any, TypeAlias

from lagbound._binding import ClusterBinding
from lagbound._call_start import CALL_START_HEADER, Instant, read_clocks
from lagbound._endpoint import Endpoint
from lagbound._errors import (
    InvalidArgumentError,
    LagboundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    UnauthenticatedError,
    UnavailableError,
    decode_error,
    is_node_error,
    mark_unknown,
)
from lagbound._retry import Outcome, RetryState, compute_next_action
from lagbound._values import decode_json

# An attempt with less time than this would turn a definite refusal into an unknown outcome.
_MIN_ATTEMPT_TIMEOUT = 0.25
# Other endpoints are preferred for this many seconds after one has failed or said that it is slow.
_DOWN_INTERVAL = 5.0
# Each failed probe costs a slow upload some of its time.
_MAX_RATE_PROBE_COUNT = 2
_PROXY_ERRORS = {401: UnauthenticatedError, 403: PermissionDeniedError}

Parser: TypeAlias = Callable[[bytes], object]


class Policy(enum.Enum):
    """How a request may be repeated."""

    READ = enum.auto()
    IDEMPOTENT = enum.auto()
    """A lost response is an unknown outcome, and a retry is safe."""
    BULK = enum.auto()
    """Like IDEMPOTENT, but a refusal is only backpressure, so the retry budget does not apply."""
    AT_MOST_ONCE = enum.auto()
    """There is no retry after an unknown outcome."""
    LONG_RUNNING = enum.auto()
    """A read whose response may take any time."""


_POLICIES_WITH_KEY = (Policy.IDEMPOTENT, Policy.BULK, Policy.AT_MOST_ONCE)


@dataclass(frozen=True, slots=True)
class Timeouts:
    """The timeouts of `Client`, in seconds."""

    total: float
    attempt: float
    connect: float


@dataclass(slots=True)
class Affinity:
    """The endpoint of the last attempt, which the next one uses too while it is healthy."""

    endpoint: Endpoint | None = None


def _decode_response(
    url: str, status: int, data: bytes, is_mutation: bool, parse: Parser
) -> dict[str, Any]:
    try:
        body = (parse if status == 200 else decode_json)(data)
    except ValueError:
        body = None
    if isinstance(body, dict):
        if status == 200:
            return body
        if is_node_error(status, body.get("error")):
            raise decode_error(body["error"])
    message = f"endpoint {url} returned HTTP {status} with {data[:100]!r}, expected Lagbound's JSON"
    if 300 <= status < 500 and status not in (408, 429):
        raise _PROXY_ERRORS.get(status, InvalidArgumentError)(message)
    raise OutcomeUnknownError(message) if is_mutation else UnavailableError(message)


class Transport:
    """Sends requests to any of the endpoints. It is safe for concurrent use."""

    def __init__(
        self,
        addresses: Sequence[str],
        token: str | None,
        ca_file: str | os.PathLike[str] | None,
        timeouts: Timeouts,
        insecure: bool,
        retry_budget: int,
    ) -> None:
        if not retry_budget >= 1:
            raise ValueError(f"retry_budget is {retry_budget}, expected at least 1")
        if not addresses:
            raise ValueError("endpoints is empty, expected at least one host:port")
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("token has a line break or non-ASCII text, expected printable ASCII")
        self._endpoints = [Endpoint(address.strip(), ca_file) for address in addresses]
        for endpoint in self._endpoints:
            if token and not insecure and not endpoint.is_confidential():
                raise ValueError(
                    f"endpoint {endpoint.url} would receive the token unencrypted, "
                    "expected https, ca_file or insecure=True"
                )
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._binding = ClusterBinding()
        self.timeouts = timeouts
        self._initial_states = {
            policy: RetryState(
                is_mutation=policy not in (Policy.READ, Policy.LONG_RUNNING),
                is_at_most_once=policy is Policy.AT_MOST_ONCE,
                is_routed=False,
                timeout=timeouts.total,
                connect_timeout=timeouts.connect,
                endpoint_count=len(addresses),
                budget=0 if policy in (Policy.BULK, Policy.LONG_RUNNING) else retry_budget,
                attempt_timeout=timeouts.attempt,
            )
            for policy in Policy
        }
        self._budgeted_calls: set[Call] = set()
        self._rotation = itertools.count(random.randrange(len(addresses)))
        self._has_responded = False

    def close(self) -> None:
        """Close every connection."""
        for endpoint in self._endpoints:
            endpoint.close()

    def accepts_packed_embeddings(self) -> bool:
        """Report whether a node has said that the whole cluster accepts base64 embeddings."""
        return any(endpoint.accepts_packed_embeddings for endpoint in self._endpoints)

    def _list_healthy_endpoints(self, started_at: float) -> list[Endpoint]:
        # An attempt may outlast _DOWN_INTERVAL, so a failure also counts for the rest of the call.
        threshold = min(time.monotonic() - _DOWN_INTERVAL, started_at)
        return [endpoint for endpoint in self._endpoints if endpoint.failed_at < threshold]

    def _select_endpoint(self, call: "Call", started_at: float) -> Endpoint:
        healthy = self._list_healthy_endpoints(started_at)
        if not healthy:
            # While a shard is unavailable, every node that responds keeps failing, so the oldest
            # failure is that of a silent one. Only retries go there.
            is_first = call.state.failure_count == 0
            return min(self._endpoints, key=lambda e: (is_first and e.has_no_response, e.failed_at))
        if call.affinity.endpoint in healthy:
            return call.affinity.endpoint
        endpoint = healthy[next(self._rotation) % len(healthy)]
        if endpoint.has_no_response:
            endpoint.failed_at = time.monotonic()  # One call finds out whether it has returned.
        return endpoint

    def send_once(
        self,
        call: "Call",
        method: str,
        path: str,
        body: bytes | None,
        timeout: float,
        headers: Mapping[str, str] | None,
        monitored_timeout: float | None = None,
        parse: Parser = decode_json,
        write_start: Instant | None = None,
        unknown_since: Instant | None = None,
    ) -> dict[str, Any]:
        """Make one attempt of `call`, or raise LagboundError.

        With `write_start`, a refusal with a new reading of a node's clock is part of the attempt,
        which then sends the request again, until the deadline. That also ends a slow upload.
        `unknown_since` is the start of an earlier attempt that may have taken effect.
        """
        started_at = min(write_start.monotonic, call.started_at) if write_start else call.started_at
        deadline, is_mutation = call.deadline, call.state.is_mutation
        endpoint = call.affinity.endpoint = self._select_endpoint(call, started_at)
        all_headers = {**self._headers, **self._binding.get_headers(), **(headers or {})}
        request = (method, path, body, all_headers)
        connection, readings = None, endpoint.clock_readings
        clock_ids: set[str] = set()

        def find_faster_endpoint() -> bool:
            # If all endpoints share the slow link, another attempt would only repeat the upload.
            others = [e for e in self._list_healthy_endpoints(started_at) if e is not endpoint]
            for other in random.sample(others, min(len(others), _MAX_RATE_PROBE_COUNT)):
                if other.probe_rate(request, deadline):
                    return True
                other.failed_at = time.monotonic()
            return False

        try:
            if write_start:
                endpoint.probe_clock(request, timeout)
            if endpoint.has_probed_clock:
                self._has_responded = True
            while True:
                connect_timeout = call.get_attempt_timeout() if monitored_timeout else timeout
                connection = endpoint.acquire_connection(connect_timeout)
                if call.state.is_at_most_once:
                    # A request that cannot be repeated gets all the time.
                    timeout = max(call.get_remaining_time(), timeout)
                if write_start:
                    starts = filter(None, (write_start, unknown_since))
                    all_headers[CALL_START_HEADER] = ",".join(map(readings.format_header, starts))
                status, data, cluster_id, successor_id = endpoint.send_request(
                    connection,
                    request,
                    timeout,
                    monitored_timeout=monitored_timeout,
                    deadline=deadline,
                    can_fail_over=find_faster_endpoint,
                )
                self._has_responded = True
                clock_id = readings.record_time(data) if status == 428 else None
                if clock_id is None or clock_id in clock_ids or call.get_remaining_time() <= 0:
                    break
                timeout = call.get_attempt_timeout()
                clock_ids.add(clock_id)
                connection = None
        except (OSError, HTTPException) as error:
            endpoint.failed_at, endpoint.has_no_response = time.monotonic(), True
            is_unknown = is_mutation and connection is not None
            error_class = OutcomeUnknownError if is_unknown else UnavailableError
            raise error_class(f"endpoint {endpoint.url}: {error}") from error
        # Status 503 is the node's own refusal, which names both clusters.
        if not self._binding.accept_cluster_id(cluster_id, successor_id) and status != 503:
            endpoint.failed_at = time.monotonic()
            message = f"endpoint {endpoint.url} is in cluster {cluster_id}, not in the client's"
            raise OutcomeUnknownError(message) if is_mutation else UnavailableError(message)
        if status in (502, 503, 504):
            endpoint.failed_at = time.monotonic()
        return _decode_response(endpoint.url, status, data, is_mutation, parse)

    def send(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        policy: Policy = Policy.READ,
        *,
        wait: float = 0.0,
        parse: Parser = decode_json,
        affinity: Affinity | None = None,
        awaits_index: bool = False,
        server_timeout: float | None = None,
        elapsed: float = 0.0,
    ) -> dict[str, Any]:
        """Send a request until it succeeds, fails permanently or times out.

        `wait` is the time in seconds for which the node may hold the request, which extends the
        timeouts while the node answers health checks. `parse` decodes the body of a successful
        response. With `awaits_index`, each attempt takes as long as the indexes lag. After one has
        timed out, the others therefore last for as long as their nodes answer health checks.
        A node ends the request after `server_timeout` seconds, which replaces the total timeout.
        Earlier requests of the same call have used `elapsed` seconds of that.
        """
        # The connect timeout may allow only one attempt.
        needs_monitor = not self._has_responded and len(self._endpoints) == 1
        # The key keeps an abandoned attempt from undoing a later call.
        headers = {"Idempotency-Key": uuid.uuid4().hex} if policy in _POLICIES_WITH_KEY else None
        unknown_since = None
        total_timeout = (server_timeout or self.timeouts.total + wait) - elapsed
        with Call(self, policy, total_timeout, affinity) as call:
            if server_timeout:
                call.extend_last_attempt()
            while True:
                timeout = call.get_attempt_timeout()
                monitored_timeout = math.inf if policy is Policy.LONG_RUNNING else None
                # A silent node takes one interval and one health check.
                if wait:
                    timeout, monitored_timeout = timeout / 2, timeout + wait
                elif awaits_index and needs_monitor:
                    monitored_timeout = max(call.get_remaining_time(), timeout)
                    timeout /= 2
                # The call may last longer than a node accepts, so each attempt has its own start.
                start = read_clocks() if headers else None
                try:
                    return self.send_once(
                        call,
                        method,
                        path,
                        body,
                        timeout,
                        headers,
                        monitored_timeout,
                        parse,
                        start,
                        unknown_since,
                    )
                except LagboundError as error:
                    failure = error
                if isinstance(failure, OutcomeUnknownError):
                    unknown_since = unknown_since or start
                needs_monitor = needs_monitor or isinstance(failure.__cause__, TimeoutError)
                if not call.wait_for_retry(failure):
                    raise mark_unknown(failure) if call.state.may_be_applied else failure

    def _has_idempotent_jobs(self) -> bool:
        return any(endpoint.has_idempotent_jobs for endpoint in self._endpoints)

    def create_job(self, path: str, body: bytes) -> dict[str, Any]:
        """Send the request for a purge or an update.

        Whether an unknown outcome may be retried must be known before the first attempt, because
        a node of the previous release ignores that attempt's key.
        """
        started_at = time.monotonic()
        if not self._has_idempotent_jobs():
            try:
                self.send("GET", "/v1/routes")
            except LagboundError as error:
                # A final failure may be that of a proxy that passes only some paths.
                if error.is_retryable:
                    raise
        policy = Policy.IDEMPOTENT if self._has_idempotent_jobs() else Policy.AT_MOST_ONCE
        return self.send("POST", path, body, policy, elapsed=time.monotonic() - started_at)


class Call:
    """Executes the actions of `compute_next_action` for the attempts of one request."""

    def __init__(
        self, transport: Transport, policy: Policy, timeout: float, affinity: Affinity | None = None
    ) -> None:
        self._transport = transport
        self.affinity = affinity or Affinity()
        self.state = transport._initial_states[policy]
        if affinity or timeout != self.state.timeout:
            self.state = self.state._replace(is_routed=bool(affinity), timeout=timeout)
        self.started_at = self._attempt_start = time.monotonic()
        self.deadline, self._wall_deadline = self.started_at + timeout, time.time() + timeout

    def __enter__(self) -> "Call":
        if self.state.budget:
            self._transport._budgeted_calls.add(self)
        return self

    def __exit__(self, *_: object) -> None:
        self._transport._budgeted_calls.discard(self)

    def extend_last_attempt(self) -> None:
        """Wait for the refusal that a node sends at the timeout. No retry starts after that."""
        self.deadline += _MIN_ATTEMPT_TIMEOUT
        self._wall_deadline += _MIN_ATTEMPT_TIMEOUT

    def get_remaining_time(self) -> float:
        """Return the seconds until the timeout. Only the wall clock counts a machine's suspend."""
        return min(self.deadline - time.monotonic(), self._wall_deadline - time.time())

    def get_attempt_timeout(self) -> float:
        """Return the timeout of a request that starts now."""
        return min(self.state.attempt_timeout, max(self.get_remaining_time(), _MIN_ATTEMPT_TIMEOUT))

    def wait_for_retry(self, failure: LagboundError) -> bool:
        """Sleep until the attempt after `failure` is due, and report whether to make it."""
        now, is_unreachable = time.monotonic(), not self._transport._has_responded
        duration, elapsed = now - self._attempt_start, now - self.started_at
        call_count = len(self._transport._budgeted_calls)
        outcome = Outcome(failure, duration, elapsed, is_unreachable, call_count, random.random())
        self.state, action = compute_next_action(self.state, outcome)
        if action is None:
            return False
        if not action.keeps_endpoint:
            self.affinity.endpoint = None
        time.sleep(action.delay)
        self._attempt_start = time.monotonic()
        # The process may have been suspended, and an idempotency key may have expired.
        return self.get_remaining_time() > 0

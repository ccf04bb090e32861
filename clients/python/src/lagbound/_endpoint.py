"""The connections to one node."""

import contextlib
import ipaddress
import math
import os
import selectors
import socket
import ssl
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from urllib.parse import urlsplit

from lagbound._binding import CLUSTER_HEADER, SUCCESSOR_HEADER
from lagbound._call_start import CALL_START_HEADER, ClockReadings

_MAX_IDLE_CONNECTIONS = 32
# This takes 1 s at a node's minimum transfer rate.
_CHUNK_BYTES = 64 << 10
# A probe of an endpoint's rate has this fraction of an upload's bytes, and of its remaining time.
_RATE_PROBE_SHARE = 1 / 32
# Some builds of Python for Linux lack the constant.
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25 if sys.platform == "linux" else None)
# Unlike select, poll accepts any descriptor, and unlike epoll it needs no system call to set up.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


def _is_closed_by_peer(connection: HTTPConnection) -> bool:
    with _Selector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def _split_body(
    body: bytes, deadline: float, failover_timeout: float, can_fail_over: Callable[[], bool] | None
) -> Iterator[bytes]:
    """Yield chunks of `body`, so that a socket's timeout applies to each, until `deadline`.

    When, after `failover_timeout` seconds, the average rate first would miss `deadline`, time out
    if `can_fail_over` returns True.
    """
    started_at = time.monotonic()
    for offset in range(0, len(body), _CHUNK_BYTES):
        duration = time.monotonic() - started_at
        must_end = started_at + duration >= deadline
        is_late = offset > 0 and started_at + duration * len(body) / offset >= deadline
        if can_fail_over and not must_end and is_late and duration >= failover_timeout:
            must_end, can_fail_over = can_fail_over(), None
        if must_end:
            raise TimeoutError(f"timed out after sending {offset} of {len(body)} bytes")
        yield body[offset : offset + _CHUNK_BYTES]


class Endpoint:
    """A node's address and idle connections. It is safe for concurrent use."""

    def __init__(self, address: str, ca_file: str | os.PathLike[str] | None) -> None:
        if "@" in address:
            # Errors quote the address, so it must hold no password.
            raise ValueError("endpoint has a user name or password, expected host:port and token=")
        self.url = address if "://" in address else f"{'https' if ca_file else 'http'}://{address}"
        parts = urlsplit(self.url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"endpoint is {address!r}, expected host:port or http[s]://host:port")
        if ca_file and parts.scheme == "http":
            raise ValueError(f"endpoint is {address!r}, expected https because ca_file is set")
        is_https = parts.scheme == "https"
        self._host, self._port = parts.hostname, parts.port or (443 if is_https else 80)
        self._tls = ssl.create_default_context(cafile=ca_file) if is_https else None
        self._idle: deque[HTTPConnection] = deque()
        self._is_closed = False
        self._process_id = os.getpid()
        self.failed_at = -math.inf
        # The last request to this endpoint ended without a response.
        self.has_no_response = False
        self.clock_readings = ClockReadings()
        self.has_probed_clock = False
        self.accepts_packed_embeddings = False
        self.has_idempotent_jobs = False

    def is_confidential(self) -> bool:
        """Report whether requests are encrypted or stay on this machine."""
        if self._tls is not None or self._host == "localhost":
            return True
        try:
            return ipaddress.ip_address(self._host).is_loopback
        except ValueError:
            return False

    def acquire_connection(self, timeout: float) -> HTTPConnection:
        """Return an open connection. After an OSError, no request was sent."""
        if self._is_closed:
            raise RuntimeError("the client is closed")
        if self._process_id != os.getpid():
            # A forked child would read the responses to its parent's requests.
            self._close_idle()
            self._process_id = os.getpid()
        with contextlib.suppress(IndexError):
            while _is_closed_by_peer(connection := self._idle.pop()):
                connection.close()
            return connection
        # The node may have restarted with a new clock.
        self.has_probed_clock = False
        return self._open_connection(timeout)

    def _open_connection(self, timeout: float) -> HTTPConnection:
        if self._tls is None:
            connection = HTTPConnection(self._host, self._port, timeout)
        else:
            connection = HTTPSConnection(self._host, self._port, timeout=timeout, context=self._tls)
        connection.connect()
        if _TCP_NOTSENT_LOWAT is not None:
            # Otherwise the response's timeout starts while the kernel has megabytes left to send.
            with contextlib.suppress(OSError):
                connection.sock.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _CHUNK_BYTES)
        return connection

    def _is_silent(self, timeout: float) -> bool:
        """Report whether a health check times out. A draining node refuses it instead."""
        try:
            with contextlib.closing(self._open_connection(timeout)) as connection:
                connection.request("GET", "/healthz")
                connection.getresponse().close()
        except (OSError, HTTPException) as error:
            return not isinstance(error, ConnectionError | HTTPException)
        return False

    @contextlib.contextmanager
    def _monitor_health(self, request_socket: socket.socket, timeout: float) -> Iterator[None]:
        """Check the node's health every `timeout`, and fail the block if the node is silent."""
        has_ended, is_silent = threading.Event(), threading.Event()
        # After the block has ended, another request may use request_socket.
        end_lock = threading.Lock()

        def run_health_checks() -> None:
            while not has_ended.wait(timeout):
                if self._is_silent(timeout):
                    with end_lock, contextlib.suppress(OSError):
                        if has_ended.is_set():
                            return
                        is_silent.set()
                        # SSLSocket.shutdown would discard the TLS state that the reader uses.
                        socket.socket.shutdown(request_socket, socket.SHUT_RDWR)

        threading.Thread(target=run_health_checks, daemon=True).start()
        try:
            yield
        except (OSError, HTTPException) as error:
            if is_silent.is_set():
                raise TimeoutError(f"no response to a health check in {timeout:.3g} s") from error
            raise
        finally:
            with end_lock:
                has_ended.set()

    def send_request(
        self,
        connection: HTTPConnection,
        request: tuple[str, str, bytes | None, Mapping[str, str]],
        timeout: float,
        *,
        monitored_timeout: float | None = None,
        deadline: float = math.inf,
        can_fail_over: Callable[[], bool] | None = None,
    ) -> tuple[int, bytes, str | None, str | None]:
        """Send (method, path, body, headers), and release `connection`.

        Return the response's status, body, cluster ID and successor ID.
        With `monitored_timeout`, which may be
        infinite, the response may take that long, and `timeout` applies to health checks.
        An upload that makes progress may outlast `timeout`, until `deadline`. If its rate does not
        suffice to finish by then, it calls `can_fail_over` once, and ends if that returns True.
        """
        method, path, body, headers = request
        chunks = None
        if body and len(body) > _CHUNK_BYTES:
            deadline = max(deadline, time.monotonic() + timeout)
            chunks = _split_body(body, deadline, timeout, can_fail_over)
            headers = {**headers, "Content-Length": str(len(body))}
        is_reusable, monitor = False, None
        try:
            connection.sock.settimeout(timeout)
            is_sent = False
            # A node may refuse a request and close the connection before it has read the body.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError, ssl.SSLEOFError):
                connection.request(method, path, chunks or body, headers)
                is_sent = True
            if monitored_timeout is not None:
                is_unlimited = math.isinf(monitored_timeout)
                connection.sock.settimeout(None if is_unlimited else monitored_timeout)
                monitor = self._monitor_health(connection.sock, timeout)
            with monitor or contextlib.nullcontext(), connection.getresponse() as response:
                data = response.read()
            if self.has_no_response:
                self.failed_at, self.has_no_response = -math.inf, False
            if response.getheader("Lagbound-Slow"):
                self.failed_at = time.monotonic()
            if response.getheader("Lagbound-Packed-Embeddings"):
                self.accepts_packed_embeddings = True
            if response.getheader("Lagbound-Idempotent-Jobs"):
                self.has_idempotent_jobs = True
            is_reusable = is_sent and not response.will_close
            cluster_id = response.getheader(CLUSTER_HEADER)
            return response.status, data, cluster_id, response.getheader(SUCCESSOR_HEADER)
        except OSError:
            # A firewall that has dropped this connection has probably dropped the idle ones too.
            self._close_idle()
            raise
        finally:
            self._release_connection(connection, is_reusable)

    def _release_connection(self, connection: HTTPConnection, is_reusable: bool = True) -> None:
        if is_reusable and not self._is_closed and len(self._idle) < _MAX_IDLE_CONNECTIONS:
            self._idle.append(connection)
        else:
            connection.close()

    def probe_clock(
        self, request: tuple[str, str, bytes | None, Mapping[str, str]], timeout: float
    ) -> None:
        """Read the node's clock with an empty write, if it may be new and `request` is large.

        Without a reading, the node would refuse `request` after its whole upload.
        """
        method, path, body, headers = request
        if len(body or b"") <= _CHUNK_BYTES:
            return
        connection = self.acquire_connection(timeout)
        if self.has_probed_clock:
            self._release_connection(connection)
            return
        probe = (method, path, b'{"operations":[]}', {**headers, CALL_START_HEADER: "unknown"})
        _, data, *_ = self.send_request(connection, probe, timeout)
        self.clock_readings.record_time(data)
        self.has_probed_clock = True

    def probe_rate(
        self, request: tuple[str, str, bytes | None, Mapping[str, str]], deadline: float
    ) -> bool:
        """Report whether a padded empty write is fast enough to send `request` by `deadline`."""
        method, path, body, headers = request
        padding = b" " * int(_RATE_PROBE_SHARE * len(body or b""))
        probe_headers = {**headers, CALL_START_HEADER: "unknown"}
        probe = (method, path, b'{"operations":[]' + padding + b"}", probe_headers)
        timeout = _RATE_PROBE_SHARE * (deadline - time.monotonic())
        if timeout <= 0:
            return False
        try:
            connection = self.acquire_connection(timeout)
            started_at = time.monotonic()
            self.send_request(connection, probe, timeout, deadline=started_at + timeout)
        except (OSError, HTTPException):
            return False
        return time.monotonic() - started_at < timeout

    def _close_idle(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop().close()

    def close(self) -> None:
        """Close the idle connections, and each other one when its request ends."""
        self._is_closed = True
        self._close_idle()

"""Large writes over a slow link, against a server that imitates one."""

import json
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock

import pytest

import lagbound
from lagbound import Client
from lagbound._endpoint import Endpoint

OPERATIONS = [lagbound.Put(str(index), payload="x" * 2000) for index in range(1000)]
SUCCESS = 200, {"results": [{"version": 1, "found": False}] * len(OPERATIONS)}


@contextmanager
def start_server(
    get_response: Callable[[], tuple[int, object]], get_read_delay: Callable[[], float] = lambda: 0
) -> Iterator[str]:
    """Yield the address of a server that takes `get_read_delay` seconds to read 32 KiB."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            remaining, is_probe = int(self.headers["Content-Length"]), False
            while chunk := self.rfile.read(min(remaining, 32 << 10)):
                remaining -= len(chunk)
                is_probe = is_probe or chunk.startswith(b'{"operations":[]')
                time.sleep(get_read_delay())
            status, body = (400, {}) if is_probe else get_response()
            with suppress(ConnectionError):
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_upload_with_progress_outlasts_attempt_timeout() -> None:
    get_response = Mock(return_value=SUCCESS)
    with (
        start_server(get_response, lambda: 0.06) as address,
        Client(address, attempt_timeout=2) as client,
    ):
        client.write(OPERATIONS)
    get_response.assert_called_once()


def test_upload_with_progress_ends_at_timeout() -> None:
    with (
        start_server(lambda: SUCCESS, lambda: 0.06) as address,
        Client(address, timeout=1) as client,
        pytest.raises(lagbound.BatchError, match="timed out"),
    ):
        client.write(OPERATIONS)


def test_upload_that_would_miss_timeout_fails_over(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("random.randrange", lambda _: 0)  # Selects the first endpoint.
    # The probe's timeout must outlast the delays of a busy machine.
    monkeypatch.setattr("lagbound._endpoint._RATE_PROBE_SHARE", 0.5)
    get_response = Mock(return_value=SUCCESS)
    with (
        start_server(lambda: SUCCESS, lambda: 0.25) as slow_address,
        start_server(get_response) as fast_address,
        Client([slow_address, fast_address], timeout=10, attempt_timeout=2) as client,
    ):
        client.write(OPERATIONS)
    get_response.assert_called_once()


def test_upload_stays_if_no_endpoint_is_faster(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("random.randrange", lambda _: 0)  # Selects the first endpoint.
    has_probed, get_response = threading.Event(), Mock(return_value=SUCCESS)
    probe_rate = Endpoint.probe_rate

    def record_probe(
        endpoint: Endpoint, request: tuple[str, str, bytes, dict[str, str]], deadline: float
    ) -> bool:
        is_fast = probe_rate(endpoint, request, deadline)
        has_probed.set()
        return is_fast

    monkeypatch.setattr(Endpoint, "probe_rate", record_probe)
    with (
        start_server(get_response, lambda: 0 if has_probed.is_set() else 0.3) as first_address,
        start_server(lambda: (400, {}), lambda: 0.5) as other_address,
        Client([first_address, other_address], timeout=12, attempt_timeout=4) as client,
    ):
        client.write(OPERATIONS)
    assert has_probed.is_set()
    get_response.assert_called_once()


def test_requests_that_arrived_too_slowly_are_retried_one_at_a_time() -> None:
    first_attempts, barrier, link = threading.Semaphore(4), threading.Barrier(4), threading.Lock()

    def get_response() -> tuple[int, object]:
        if first_attempts.acquire(blocking=False):
            barrier.wait(30)
            error = {"code": "UNAVAILABLE", "message": "too slow", "reason": "TRANSFER_TIMEOUT"}
            return 503, {"error": error}
        if not link.acquire(blocking=False):
            return 400, {"error": {"code": "INVALID_ARGUMENT", "message": "concurrent retries"}}
        time.sleep(0.2)
        link.release()
        return SUCCESS

    with start_server(get_response) as address, Client(address, attempt_timeout=30) as client:
        assert len(client.write(lagbound.Put(str(index)) for index in range(4000))) == 4000


def test_refusal_is_read_after_tls_error_in_upload(monkeypatch: pytest.MonkeyPatch) -> None:
    send_request: Callable[..., None] = HTTPConnection.request

    def send_and_raise_eof(*arguments: object) -> None:
        send_request(*arguments)
        raise ssl.SSLEOFError  # OpenSSL 3.0 reports a closed connection this way.

    monkeypatch.setattr(HTTPConnection, "request", send_and_raise_eof)
    with (
        start_server(lambda: (403, {})) as address,
        Client(address) as client,
        pytest.raises(lagbound.PermissionDeniedError),
    ):
        client.put("a")

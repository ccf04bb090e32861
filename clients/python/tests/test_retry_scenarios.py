"""The scenarios that the Go client passes too."""

import json
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

from lagbound import Client, LagboundError, OverloadedError, Put
from lagbound._errors import decode_error
from lagbound._retry import Outcome, compute_next_action
from lagbound._transport import Affinity, Call, Policy
from lagbound._writer import _MAX_WRITE_TIMEOUT

FILE = json.loads((Path(__file__).parents[3] / "api/retry_scenarios.json").read_text())
STATUSES = {
    "INVALID_ARGUMENT": 400,
    "UNAUTHENTICATED": 401,
    "PERMISSION_DENIED": 403,
    "NOT_FOUND": 404,
    "VERSION_CONFLICT": 409,
    "CURSOR_EXPIRED": 410,
    "OVERLOADED": 429,
    "UNAVAILABLE": 503,
    "OUTCOME_UNKNOWN": 504,
    "CAPACITY_EXCEEDED": 507,
}
POLICIES = {
    "read": Policy.READ,
    "mutation": Policy.IDEMPOTENT,
    "at_most_once": Policy.AT_MOST_ONCE,
    "bulk": Policy.BULK,
}
CALLS: dict[str, dict[str, Callable[[Client], object]]] = {
    "read": {"get_status": Client.get_status},
    "mutation": {
        "put": lambda client: client.put("a"),
        "delete": lambda client: client.delete("a"),
        "clear_expiry": Client.clear_expiry,
        "create_purge": lambda client: client.create_purge({"seller": "a"}),
    },
    "at_most_once": {
        "create_purge": lambda client: client.create_purge({"seller": "a"}),
        "create_update": lambda client: client.create_update({"seller": "a"}, {"price": 1}),
    },
}


def build_error(step: dict[str, Any]) -> dict[str, Any]:
    return {**step, "message": "injected failure"}


@contextmanager
def start_server(
    get_error: Callable[[], dict[str, Any] | None], has_idempotent_jobs: bool = True
) -> Iterator[str]:
    """Yield a server's address. It puts the error of a delete into the operation's result."""

    class Handler(BaseHTTPRequestHandler):
        def send_result(self) -> None:
            request = self.rfile.read(int(self.headers["Content-Length"] or 0))
            body: object = {
                "results": [{"version": 1, "found": False}],
                "purge_id": "1",
                "update_id": "1",
            }
            status, error = 200, None if self.path == "/v1/routes" else get_error()
            if error and b'"delete"' in request:
                body = {"results": [{"error": error}]}
            elif error:
                status, body = STATUSES[error["code"]], {"error": error}
            self.send_response(status)
            if self.path == "/v1/routes" and has_idempotent_jobs:
                self.send_header("Lagbound-Idempotent-Jobs", "true")
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())

        do_GET = do_POST = do_DELETE = send_result  # noqa: N815

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_write_timeout_equals_that_of_the_api() -> None:
    assert FILE["max_write_timeout_ms"] == 1000 * _MAX_WRITE_TIMEOUT


@pytest.mark.parametrize("scenario", FILE["scenarios"], ids=lambda scenario: scenario["name"])
def test_state_machine_passes_scenario(scenario: dict[str, Any]) -> None:
    addresses = ["127.0.0.1:1"] * scenario.get("endpoint_count", 1)  # Nothing is sent.
    transport = Client(addresses, attempt_timeout=1)._transport
    affinity = Affinity() if scenario.get("is_routed") else None
    state = Call(transport, POLICIES[scenario["policy"]], 30, affinity).state
    for step in scenario["steps"]:
        outcome = Outcome(
            decode_error(build_error(step)),
            duration=step.get("duration_ms", 0) / 1000,
            elapsed=step.get("elapsed_ms", 0) / 1000,
            is_unreachable=step.get("is_unreachable", False),
            call_count=step.get("call_count", 0),
            jitter=step.get("jitter", 0),
        )
        state, action = compute_next_action(state, outcome)
        assert (action is None) == (step["action"] == "fail"), step
        if action:
            assert action.delay == pytest.approx(step["delay_ms"] / 1000), step
            assert action.keeps_endpoint == (step["action"] == "retry_same_endpoint"), step
        assert state.attempt_timeout == step.get("attempt_timeout_ms", 1000) / 1000, step
        assert state.is_upload_serial == step.get("is_upload_serial", False), step
    if scenario["expected_code"]:
        assert state.may_be_applied == (scenario["expected_code"] == "OUTCOME_UNKNOWN")


@pytest.mark.parametrize(
    ("scenario", "make_call"),
    [
        pytest.param(scenario, make_call, id=f"{scenario['name']}-{name}")
        for scenario in FILE["scenarios"]
        # A server cannot advance the client's clock.
        if not any("elapsed_ms" in step for step in scenario["steps"])
        for name, make_call in CALLS[scenario["policy"]].items()
    ],
)
def test_call_passes_scenario(
    scenario: dict[str, Any], make_call: Callable[[Client], object]
) -> None:
    errors: list[dict[str, Any] | None] = [build_error(step) for step in scenario["steps"]]
    if not scenario["expected_code"]:
        errors.append(None)
    actual_code, has_idempotent_jobs = "", scenario["policy"] != "at_most_once"
    with (
        start_server(lambda: errors.pop(0) if errors else None, has_idempotent_jobs) as address,
        Client(address, attempt_timeout=30) as client,
    ):
        try:
            make_call(client)
        except LagboundError as error:
            actual_code = error.code
    assert (actual_code, errors) == (scenario["expected_code"], [])


def test_budget_ends_excess_calls_and_no_bulk_work() -> None:
    has_recovered = threading.Event()
    refusal = build_error({"code": "OVERLOADED"})
    with (
        start_server(lambda: None if has_recovered.is_set() else refusal) as address,
        Client(address, timeout=200, attempt_timeout=100, retry_budget=1) as client,
        ThreadPoolExecutor(4) as executor,
    ):
        elastic_write = executor.submit(client.write, [Put("a")], elastic=True)
        restore = executor.submit(client.restore_records, "backup", ["record"])
        calls = [
            executor.submit(call, client)
            for call in (CALLS["read"]["get_status"], CALLS["mutation"]["put"])
        ]
        finished, _ = wait(calls, 100, FIRST_COMPLETED)
        has_recovered.set()
    assert {type(call.exception()) for call in finished} == {OverloadedError}
    assert (elastic_write.exception(), restore.exception()) == (None, None)
    assert not client._transport._budgeted_calls

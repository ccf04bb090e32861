"""Retries and failover, through a proxy that injects faults in front of a real node."""

import itertools
import json
import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import urllib3
from conftest import Cluster

import lagbound
from lagbound import Client
from lagbound._call_start import Instant

GATEWAY_ERRORS = {
    "numeric_code": (504, 504),
    "foreign_code": (504, "GatewayTimeout"),
    "code_of_another_status": (502, "UNAVAILABLE"),
    "list_code": (500, ["INTERNAL"]),
}


class FaultProxy(ThreadingHTTPServer):
    """Applies one of `faults` to each request, and repeats the last."""

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), FaultHandler)
        self.targets = itertools.cycle([target])
        self.statuses: list[int] = []
        self.address = f"127.0.0.1:{self.server_port}"
        self.faults = ["forward"]
        self.client_ports: list[int] = []
        self.body_lengths: list[int] = []
        self.idempotency_keys: list[str | None] = []
        self.call_starts: list[str | None] = []
        self.health_checks = threading.Semaphore(0)
        self.has_closed = threading.Event()


class FaultHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: FaultProxy

    def do_GET(self) -> None:
        if self.server.faults == ["silent"]:
            self.rfile.read()
            return
        if self.path == "/v1/routes":
            response = urllib3.request("GET", f"http://{next(self.server.targets)}{self.path}")
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(response.data)))
            if value := response.headers.get("Lagbound-Idempotent-Jobs"):
                self.send_header("Lagbound-Idempotent-Jobs", value)
            self.end_headers()
            self.wfile.write(response.data)
            return
        self.send_response(204)
        self.end_headers()
        self.server.health_checks.release()

    def do_DELETE(self) -> None:
        self.do_POST()

    def do_POST(self) -> None:
        faults = self.server.faults
        fault = faults.pop(0) if len(faults) > 1 else faults[0]
        self.server.client_ports.append(self.client_address[1])
        self.server.idempotency_keys.append(self.headers["Idempotency-Key"])
        self.server.call_starts.append(self.headers["Lagbound-Call-Start"])
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        self.server.body_lengths.append(len(body))
        if fault == "silent":
            self.connection.settimeout(30)
            self.rfile.read()
            return
        if fault == "await_health_checks":
            assert all(self.server.health_checks.acquire(timeout=30) for _ in range(2))
        status, data = 429, b'{"error":{"code":"OVERLOADED","message":"x","retry_after_ms":20}}'
        if fault != "overload":
            url = f"http://{next(self.server.targets)}{self.path}"
            response = urllib3.request(self.command, url, body=body, headers=dict(self.headers))
            status, data = response.status, response.data
        if fault == "drop_response":
            self.close_connection = True
            return
        if fault == "unconfirmed":
            data = data.replace(b'shards":[]', b'shards":[2],"missing_shards_unconfirmed":true')
            upper_half = b'{"first_hash":"8000000000000000","last_hash":"ffffffffffffffff"}'
            data = b'{"missing_ranges":[' + upper_half + b"]," + data[1:]
        if fault == "bad_gateway":
            status, data = 502, b"<html>"
        if fault in GATEWAY_ERRORS:
            status, code = GATEWAY_ERRORS[fault]
            data = json.dumps({"error": {"code": code, "message": "no upstream"}}).encode()
        self.server.statuses.append(status)
        self.send_response(status)
        self.send_header("Content-Length", str(len(data)))
        if fault == "slow":
            self.send_header("Lagbound-Slow", "disk")
        self.end_headers()
        self.wfile.write(data)
        if fault == "close_when_idle":
            self.connection.shutdown(socket.SHUT_WR)
            self.server.has_closed.set()


def run_proxy(target: str) -> Iterator[FaultProxy]:
    with FaultProxy(target) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        yield proxy
        proxy.shutdown()


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[FaultProxy]:
    yield from run_proxy(cluster.http_addresses[0])


@pytest.fixture
def healthy_proxy(cluster: Cluster) -> Iterator[FaultProxy]:
    """An endpoint that never says that it is slow, which a node may do on a busy machine."""
    yield from run_proxy(cluster.http_addresses[0])


@pytest.fixture
def refusing_address() -> Iterator[str]:
    """The address of a socket that is bound and does not listen."""
    with socket.socket() as reserved:
        reserved.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{reserved.getsockname()[1]}"


def test_lost_response_is_settled_by_retry(client: Client, proxy: FaultProxy) -> None:
    with Client(proxy.address) as proxied:
        proxied.delete("a")  # Reads the node's clock, so that the node applies the next request.
        proxy.faults = ["overload", "drop_response", "bad_gateway", "overload", "forward"]
        assert proxied.put("a", if_version=0) == client.get("a").version
    assert proxy.faults == ["forward"]


def test_pages_of_a_snapshot_use_the_endpoint_that_opened_it(
    proxy: FaultProxy, healthy_proxy: FaultProxy
) -> None:
    with Client([proxy.address, healthy_proxy.address], attempt_timeout=30) as mixed:
        for _ in range(2):
            proxy.client_ports.clear()
            page = mixed.read_backup()
            open_count = len(proxy.client_ports)
            mixed.read_backup(cursor=page.next_cursor)
            assert len(proxy.client_ports) - open_count == min(open_count, 1)


def test_repeated_call_may_omit_and_reorder_ids(client: Client) -> None:
    ids = [f"m{index}" for index in range(1500)] + ["m0", "m1499", "m0"]
    operations = [lagbound.Put(id, fields={"price": index}) for index, id in enumerate(ids)]
    expected = [result.version for result in client.write(operations, idempotency_key="job")]
    for indexes in (range(1000, 1499), range(1498, 0, -1), [1499, 0, 1500, 1501, 1502]):
        results = client.write([operations[index] for index in indexes], idempotency_key="job")
        assert [result.version for result in results] == [expected[index] for index in indexes]
    assert client.get("m0").fields == {"price": 1502}


def test_write_is_not_retried_after_suspend(
    proxy: FaultProxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    proxy.faults = ["drop_response", "forward"]
    monkeypatch.setattr("time.time", lambda: 3600.0 * len(proxy.client_ports))
    with Client(proxy.address) as proxied, pytest.raises(lagbound.OutcomeUnknownError):
        proxied.put("a")


def test_node_refuses_an_attempt_of_an_expired_call(
    client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    start = Instant(time.monotonic() - 316, time.time() - 316)
    monkeypatch.setattr("lagbound._writer.read_clocks", lambda: start)
    monkeypatch.setattr("lagbound._writer._MAX_WRITE_TIMEOUT", 3.0)
    with pytest.raises(lagbound.LagboundError):
        client.put("a")
    assert client.read(["a"]) == [None]


@pytest.mark.parametrize("step", [-1e9, 1e9])
def test_client_with_a_wrong_wall_clock_writes(
    client: Client, proxy: FaultProxy, monkeypatch: pytest.MonkeyPatch, step: float
) -> None:
    with Client(proxy.address) as proxied:
        proxied.delete("a")
        monkeypatch.setattr("time.time", lambda: time.time_ns() / 1e9 + step)
        versions = [proxied.put("a") for _ in range(5)]
    assert client.get("a").version == versions[-1]
    assert proxy.statuses.count(428) == (2 if step < 0 else 1)


def test_write_through_a_round_robin_balancer_reads_each_clock_once(
    client: Client, cluster: Cluster, proxy: FaultProxy
) -> None:
    proxy.targets = itertools.cycle(cluster.http_addresses)
    with Client(proxy.address) as proxied:
        versions = [proxied.put("a") for _ in range(10)]
    assert client.get("a").version == versions[-1]
    assert proxy.statuses.count(428) == len(cluster.http_addresses)


def test_first_write_is_retried_once_a_node_has_sent_its_time(proxy: FaultProxy) -> None:
    proxy.faults = ["forward", "drop_response", "forward"]
    with Client(proxy.address, attempt_timeout=30, connect_timeout=1e-6) as proxied:
        proxied.delete("absent")
    assert proxy.statuses == [428, 200]


def test_first_large_write_is_uploaded_once(proxy: FaultProxy) -> None:
    with Client(proxy.address, attempt_timeout=30) as proxied:
        proxied.write(lagbound.Put(id, payload="x" * 50_000) for id in "ab")
    assert sum(proxy.body_lengths) < 200_000


def test_large_write_is_uploaded_once_after_restart(cluster: Cluster, proxy: FaultProxy) -> None:
    operations = [lagbound.Put(id, payload="x" * 50_000) for id in "ab"]
    proxy.faults = ["forward", "close_when_idle", "forward"]
    with Client(proxy.address, attempt_timeout=30) as proxied:
        proxied.write(operations)
        assert proxy.has_closed.wait(30)
        proxy.targets = itertools.cycle([cluster.http_addresses[1]])
        proxy.body_lengths.clear()
        proxied.write(operations)
    assert sum(proxy.body_lengths) < 200_000


def test_resends_for_new_clocks_end_at_the_timeout(
    cluster: Cluster, proxy: FaultProxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    def iterate_slowly() -> Iterator[str]:
        for address in itertools.cycle(cluster.http_addresses):
            time.sleep(0.6)
            yield address

    monkeypatch.setattr(proxy, "targets", iterate_slowly())
    with Client(proxy.address, timeout=1.0) as proxied, pytest.raises(lagbound.LagboundError):
        proxied.delete("absent")


def test_refusal_after_lost_response_stays_unknown(
    proxy: FaultProxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The last attempt must get its refusal on a busy machine too.
    monkeypatch.setattr("lagbound._transport._MIN_ATTEMPT_TIMEOUT", 30.0)
    proxy.faults = ["drop_response", "overload"]
    with Client(proxy.address, timeout=1, attempt_timeout=30) as proxied:
        with pytest.raises(lagbound.OutcomeUnknownError):
            proxied.put("a")
        with pytest.raises(lagbound.OverloadedError) as raised:
            proxied.put("a")
    assert raised.value.retry_after == 0.02


def test_lost_response_starts_one_purge(client: Client, proxy: FaultProxy) -> None:
    with Client(proxy.address) as proxied:
        previous_id = proxied.create_purge({"seller": "nobody"})
        proxy.faults = ["overload", "drop_response", "forward"]
        assert int(proxied.create_purge({"seller": "nobody"})) == int(previous_id) + 1
    assert proxy.faults == ["forward"]


@pytest.mark.parametrize("fault", GATEWAY_ERRORS)
def test_json_error_of_a_gateway_is_no_refusal(proxy: FaultProxy, fault: str) -> None:
    with Client(proxy.address) as proxied:
        proxied.put("counter", fields={"price": 0})
        proxy.faults = [fault, "forward"]
        proxied.patch("counter", increment={"price": 1})
        assert proxy.faults == ["forward"]
        assert proxied.get("counter").fields == {"price": 1}


def test_every_attempt_of_a_write_has_its_date_and_key(proxy: FaultProxy) -> None:
    proxy.faults = ["forward", "drop_response", "forward"]
    with Client(proxy.address) as proxied:
        proxied.delete("a")
    (key,) = set(proxy.idempotency_keys)
    assert key
    assert len(proxy.call_starts) >= 3
    assert all(proxy.call_starts)


def test_attempts_of_an_administrative_call_share_one_key(proxy: FaultProxy) -> None:
    proxy.faults = ["drop_response", "forward"]
    with Client(proxy.address) as proxied:
        proxied.clear_expiry()
        proxied.clear_expiry()
    keys = proxy.idempotency_keys
    assert keys[0] == keys[1] != keys[-1]


def test_retry_of_an_administrative_call_names_its_unknown_attempt(proxy: FaultProxy) -> None:
    with Client(proxy.address, attempt_timeout=30) as proxied:
        proxied.clear_expiry()
        proxy.faults = ["overload", "drop_response", "forward"]
        proxied.clear_expiry()
    _, dropped, retried = (str(header).split(",") for header in proxy.call_starts[-3:])
    assert len(dropped) == 1
    assert retried[1:] == dropped


@pytest.mark.parametrize("is_write", [False, True])
def test_call_tries_every_endpoint_before_it_repeats_one(
    proxy: FaultProxy, cluster: Cluster, monkeypatch: pytest.MonkeyPatch, is_write: bool
) -> None:
    # Each failure is forgotten before the next attempt, and the rotation never advances.
    monkeypatch.setattr("lagbound._transport._DOWN_INTERVAL", 0.0)
    proxy.faults = ["bad_gateway"]
    with Client([proxy.address, proxy.address, cluster.http_addresses[0]]) as mixed:
        monkeypatch.setattr(mixed._transport, "_rotation", itertools.repeat(0))
        if is_write:
            mixed.put("a")
        else:
            mixed.count()
    assert len(proxy.client_ports) >= 2


def test_verify_ends_at_a_silent_endpoint(proxy: FaultProxy) -> None:
    proxy.faults = ["silent"]
    with (
        Client(proxy.address, timeout=1, attempt_timeout=0.5) as proxied,
        pytest.raises(lagbound.UnavailableError, match="no response to a health check"),
    ):
        proxied.verify()


def test_long_poll_ends_at_a_silent_endpoint(proxy: FaultProxy) -> None:
    proxy.faults = ["silent"]
    with (
        Client(proxy.address, timeout=1, attempt_timeout=0.5, connect_timeout=0.1) as proxied,
        pytest.raises(lagbound.UnavailableError, match="no response to a health check"),
    ):
        proxied.read_changes(wait=20)


def test_long_polls_reuse_their_connection(proxy: FaultProxy) -> None:
    with Client(proxy.address, attempt_timeout=30) as proxied:
        for _ in range(2):
            proxied.read_changes(wait=1)
    assert len(set(proxy.client_ports)) == 1


def test_verify_outlasts_the_timeout_at_a_responsive_endpoint(proxy: FaultProxy) -> None:
    proxy.faults = ["await_health_checks"]
    with Client(proxy.address, attempt_timeout=3) as proxied:
        assert proxied.verify()


def test_wait_for_an_index_outlasts_attempts_at_a_responsive_endpoint(proxy: FaultProxy) -> None:
    with Client(proxy.address, attempt_timeout=6) as proxied:
        proxy.faults = ["await_health_checks"]
        proxied.count()  # No node has responded yet.
    with Client(proxy.address, attempt_timeout=0.5, connect_timeout=30) as proxied:
        proxy.faults = ["forward"]
        proxied.count()
        for send_request in (
            proxied.count,
            lambda: proxied.query(consistency="strong"),
            lambda: proxied.preview_purge({"seller": "a"}),
        ):
            proxy.faults = ["silent", "await_health_checks"]
            send_request()


def test_wait_for_an_index_ends_at_the_timeout(proxy: FaultProxy) -> None:
    # The last element keeps the proxy answering health checks.
    proxy.faults = ["silent"] * 10 + ["forward"]
    with (
        Client(proxy.address, timeout=2, attempt_timeout=0.5) as proxied,
        pytest.raises(lagbound.UnavailableError),
    ):
        proxied.count()


def test_reads_are_retried_and_reuse_connection(proxy: FaultProxy) -> None:
    proxy.faults = ["drop_response", "overload", "forward"]
    with Client(proxy.address, attempt_timeout=30, connect_timeout=30) as proxied:
        for _ in range(3):
            assert proxied.read(["absent"]) == [None]
    assert len(set(proxy.client_ports)) == 2


def test_unconfirmed_missing_shards_are_reported(proxy: FaultProxy) -> None:
    with Client(proxy.address) as proxied:
        assert not proxied.count().missing_shards_unconfirmed
        proxy.faults = ["unconfirmed"]
        assert proxied.count().missing_shards_unconfirmed
        assert proxied.query().missing_shards_unconfirmed
        assert proxied.read_changes().missing_shards_unconfirmed


def test_missing_ranges_are_reported(proxy: FaultProxy) -> None:
    with Client(proxy.address) as proxied:
        assert not proxied.count().missing_ranges
        proxy.faults = ["unconfirmed"]
        (upper_half,) = proxied.count().missing_ranges
        assert upper_half == (2**63, 2**64 - 1)
        assert upper_half.contains_id("a")
        assert not upper_half.contains_id("b")
        assert proxied.query().missing_ranges == [upper_half]
        assert proxied.count_facets({"seller": {}}).missing_ranges == [upper_half]
        assert proxied.read_changes().missing_ranges == [upper_half]


def test_slow_endpoint_is_avoided(proxy: FaultProxy, healthy_proxy: FaultProxy) -> None:
    proxy.faults = ["slow"]
    with Client([proxy.address, healthy_proxy.address], attempt_timeout=30) as proxied:
        for _ in range(20):
            assert proxied.read(["absent"]) == [None]
    assert 1 <= len(proxy.client_ports) < 5


def test_closed_idle_connection_is_not_unknown_outcome(proxy: FaultProxy) -> None:
    proxy.faults = ["close_when_idle", "forward"]
    with Client(proxy.address) as proxied:
        proxied.count()
        assert proxy.has_closed.wait(30)
        with pytest.raises(lagbound.InvalidArgumentError):
            proxied.create_purge({})


def test_unsent_write_is_unavailable(refusing_address: str) -> None:
    with Client(refusing_address, connect_timeout=0.1) as client:
        operations = (lagbound.Put(str(index)) for index in range(9000))
        results = client.write(operations, raise_on_error=False)
    assert {type(result.error) for result in results} == {lagbound.UnavailableError}


@pytest.mark.usefixtures("client")
def test_fails_over_from_refusing_and_paused_nodes(cluster: Cluster, refusing_address: str) -> None:
    os.kill(cluster.pids[0], signal.SIGSTOP)
    try:
        endpoints = [refusing_address, *cluster.http_addresses]
        with Client(endpoints, attempt_timeout=0.5, connect_timeout=30) as client:
            for index in range(12):
                assert client.put(f"m{index}", if_version=0) == client.get(f"m{index}").version
    finally:
        os.kill(cluster.pids[0], signal.SIGCONT)


@pytest.mark.parametrize("key", [None, "load"])
def test_only_a_write_with_a_key_ends_after_five_minutes(
    client: Client, monkeypatch: pytest.MonkeyPatch, key: str | None
) -> None:
    read_wall_clock = time.time

    def generate_late_put() -> Iterator[lagbound.Put]:
        monkeypatch.setattr(time, "time", lambda: read_wall_clock() + 301)
        yield lagbound.Put("late")

    (result,) = client.write(generate_late_put(), idempotency_key=key, raise_on_error=False)
    assert isinstance(result.error, lagbound.InvalidArgumentError) == bool(key)
    assert (client.read(["late"]) == [None]) == bool(key)


def test_purge_leaves_an_endpoint_that_accepts_no_connection(proxy: FaultProxy) -> None:
    # The listener never completes a TLS handshake.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        endpoints = [f"https://127.0.0.1:{listener.getsockname()[1]}", proxy.address]
        with Client(endpoints, attempt_timeout=0.2, connect_timeout=30) as mixed:
            assert len({mixed.create_purge({"price": price}) for price in (-1, -2)}) == 2


def test_timeout_closes_the_other_idle_connections(proxy: FaultProxy) -> None:
    with Client(proxy.address, attempt_timeout=0.5, connect_timeout=30) as proxied:
        proxied.read(["a"])
        (endpoint,) = proxied._transport._endpoints
        connections = [endpoint.acquire_connection(30) for _ in range(3)]
        idle_ports = {connection.sock.getsockname()[1] for connection in connections}
        endpoint._idle.extend(connections)
        proxy.faults = ["silent", "forward"]
        proxied.read(["a"])
    assert proxy.client_ports[-1] not in idle_ports


@pytest.mark.parametrize("count", [10, 1500, 4500])
def test_error_of_the_iterable_hides_no_applied_operation(client: Client, count: int) -> None:
    def generate_puts() -> Iterator[lagbound.Put]:
        yield from (lagbound.Put(f"m{number}", fields={"price": 621}) for number in range(count))
        raise lagbound.UnavailableError("the source has failed")

    with pytest.raises(lagbound.LagboundError) as raised:
        client.write(generate_puts(), raise_on_error=False)
    error = raised.value
    reported_count = len(error.results) if isinstance(error, lagbound.BatchError) else 0
    assert client.count({"price": 621}) == reported_count == (count if count > 1000 else 0)


def test_first_attempts_avoid_a_silent_endpoint_while_all_others_fail(proxy: FaultProxy) -> None:
    """H886: every node that responds fails or says that it is slow while a shard is unavailable."""
    proxy.faults = ["slow"]
    with FaultProxy(proxy.address) as silent:
        silent.faults = ["drop_response"]
        threading.Thread(target=silent.serve_forever, args=[0.01]).start()
        try:
            with Client([proxy.address, silent.address], attempt_timeout=30) as client:
                while not silent.client_ports:
                    client.count()
                start, silent.client_ports = time.monotonic(), []
                for _ in range(20):
                    client.count()
                # One call in each 5 s tries it again.
                assert len(silent.client_ports) <= 1 + (time.monotonic() - start) / 5
        finally:
            silent.shutdown()

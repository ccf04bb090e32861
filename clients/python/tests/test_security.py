"""TLS and tokens, against a real node."""

import random
import socket
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from conftest import run_process

import lagbound
from lagbound import Client


def find_free_addresses(count: int) -> list[str]:
    """The ports are below the ephemeral range, so that no outgoing connection takes one."""
    addresses: set[str] = set()
    while len(addresses) < count:
        port = random.randrange(31_000, 32_000)
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            addresses.add(f"127.0.0.1:{port}")
    return list(addresses)


def test_tls_and_tokens(binary: str, tmp_path: Path) -> None:
    certs = tmp_path / "certs"
    subprocess.run([binary, "certs", f"--dir={certs}", "n1=127.0.0.1"], check=True)
    ca_file = certs / "ca.crt"
    tokens = {role: (certs / f"{role}.token").read_text().strip() for role in ("read", "write")}
    http_address, grpc_address, peer_address = find_free_addresses(3)
    node = [binary, "node", "--name=n1", f"--data-dir={tmp_path}/n1", f"--join={peer_address}"]
    node += [f"--http-addr={http_address}", f"--grpc-addr={grpc_address}"]
    node += [f"--run-dir={tmp_path}/run"]
    node += [f"--peer-addr={peer_address}", f"--tokens-file={certs}/tokens", f"--tls-ca={ca_file}"]
    node += [f"--tls-cert={certs}/n1.crt", f"--tls-key={certs}/n1.key"]
    init = [binary, "init", "--replicas=1", f"--endpoints={grpc_address}", f"--tls-ca={ca_file}"]
    with run_process(node, tmp_path / "log"):
        subprocess.run([*init, f"--token-file={certs}/admin.token"], check=True)
        with Client(http_address, ca_file=ca_file, token=tokens["write"]) as client:
            assert client.put("a") == client.get("a").version
        for denied, error_class in [
            (Client(http_address, ca_file=ca_file), lagbound.UnauthenticatedError),
            (
                Client(http_address, ca_file=ca_file, token=tokens["read"]),
                lagbound.PermissionDeniedError,
            ),
            (Client(f"https://{http_address}", token=tokens["write"]), lagbound.UnavailableError),
        ]:
            with denied, pytest.raises(error_class):
                denied.put("a")


def test_constructor_refuses_unsafe_settings() -> None:
    # The constructor opens no connection and resolves no name.
    with pytest.raises(ValueError, match="unencrypted"):
        Client("node.invalid:7400", token="secret")
    with pytest.raises(ValueError, match="expected https"):
        Client("http://127.0.0.1:7400", ca_file="ca.crt")

"""Starts real clusters. LAGBOUND_BINARY names the executable, which is built if it is unset."""

import os
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

import pytest

import lagbound

STARTUP_TIMEOUT = 120
REPOSITORY = Path(__file__).parents[3]

RunCommand: TypeAlias = Callable[..., subprocess.CompletedProcess[str]]


@dataclass
class Cluster:
    pids: list[int]
    http_addresses: list[str]
    grpc_addresses: list[str]


@contextmanager
def run_process(arguments: list[str], log_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("wb") as log, subprocess.Popen(arguments, stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> str:
    if path := os.environ.get("LAGBOUND_BINARY"):
        return path
    path = str(tmp_path_factory.mktemp("build") / "lagbound")
    subprocess.run(["go", "build", "-o", path, "./cmd/lagbound"], cwd=REPOSITORY, check=True)
    return path


@contextmanager
def start_cluster(binary: str, log_directory: Path, *flags: str) -> Iterator[Cluster]:
    log_path = log_directory / "output"
    arguments = [binary, "dev", "--base-port", "0", "--dimensions", "4", "--metric", "l2"]
    with run_process([*arguments, *flags], log_path) as process:
        deadline = time.monotonic() + STARTUP_TIMEOUT
        while "The cluster is ready." not in (output := log_path.read_text()):
            assert process.poll() is None, output
            assert time.monotonic() < deadline, output
            time.sleep(0.05)
        rows = re.findall(r"^n\d+ +(\d+) +http://(\S+) +(\S+)", output, re.MULTILINE)
        pids, http_addresses, grpc_addresses = zip(*rows, strict=True)
        yield Cluster([int(pid) for pid in pids], list(http_addresses), list(grpc_addresses))


@pytest.fixture(scope="session")
def cluster(binary: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_cluster(binary, tmp_path_factory.mktemp("dev")) as cluster:
        yield cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[lagbound.Client]:
    """A client of the cluster, which is empty at the start of the test."""
    with lagbound.Client(cluster.http_addresses) as client:
        records = list(client.iterate_records(consistency="strong"))
        client.write(lagbound.Delete(record.id) for record in records)
        yield client


@pytest.fixture
def run_command(
    binary: str, cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> RunCommand:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("LAGBOUND_ENDPOINTS", ",".join(cluster.grpc_addresses))
    return lambda *arguments: subprocess.run([binary, *arguments], capture_output=True, text=True)

"""Starts local lagbound nodes for the reproduction scripts. Python standard library only."""

import http.client
import json
import os
import shutil
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable
from typing import Any, Self

JSON = dict[str, Any]
BASE_PORT = 27000  # Each script has its own network namespace.
SETUP_TIMEOUT = 180  # Seconds for a step that must succeed, also on an overloaded machine.


class Cluster:
    def __init__(
        self,
        binary: str,
        base_port: int,
        node_count: int = 3,
        memory_mib: int = 128,
        init_flags: Iterable[str] = (),
        node_flags: Iterable[str] = (),
        prepare_directory: Callable[[str], object] | None = None,
        peer_offset: int = 2,
    ) -> None:
        self.binary, self.base_port = binary, base_port
        self.node_count, self.memory_mib = node_count, memory_mib
        self.init_flags, self.node_flags = list(init_flags), list(node_flags)
        self.prepare_directory, self.peer_offset = prepare_directory, peer_offset
        self.directory = tempfile.mkdtemp(prefix="lagbound-repro-")
        # Scripts start further nodes themselves, and earlier releases would refuse the flag.
        os.environ["LAGBOUND_RUN_DIR"] = f"{self.directory}/run"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.flags_by_index: dict[int, list[str]] = {}  # They follow node_flags, and override earlier flags.

    def get_address(self, index: int, offset: int) -> str:
        return f"127.0.0.1:{self.base_port + 10 * index + offset}"

    def start_node(self, index: int) -> None:
        peers = ",".join(self.get_address(i, self.peer_offset) for i in range(self.node_count))
        with open(f"{self.directory}/n{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(
                [
                    self.binary,
                    "node",
                    "--name",
                    f"n{index}",
                    "--data-dir",
                    f"{self.directory}/n{index}",
                    "--memory-limit",
                    f"{self.memory_mib}MiB",
                    "--http-addr",
                    self.get_address(index, 0),
                    "--grpc-addr",
                    self.get_address(index, 1),
                    "--peer-addr",
                    self.get_address(index, 2),
                    "--advertise-peer-addr",
                    self.get_address(index, self.peer_offset),
                    "--join",
                    peers,
                ]
                + self.node_flags
                + self.flags_by_index.get(index, []),
                env=os.environ | {"LAGBOUND_RUN_DIR": f"{self.directory}/run/n{index}"},
                stdout=log,
                stderr=log,
            )

    def stop_node(self, index: int, signal_number: int = 15) -> None:
        process = self.processes.pop(index)
        process.send_signal(signal_number)
        process.wait()

    def clear_run_directory(self, index: int) -> None:
        """Has the effect of a reboot on the stopped node at index."""
        shutil.rmtree(f"{self.directory}/run/n{index}")

    def run_command(self, *arguments: str, index: int = 0) -> subprocess.CompletedProcess[str]:
        """Sends a command to the node at index. The result's stdout includes its standard error."""
        command = [self.binary, *arguments, "--endpoints", self.get_address(index, 1)]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)

    def send_request(
        self,
        method: str,
        path: str,
        body: object = None,
        index: int = 0,
        timeout: float = 30,
        headers: dict[str, str] | None = None,
    ) -> tuple[int, JSON]:
        """Returns (HTTP status, decoded body). The status is 0 after a transport error."""
        connection = http.client.HTTPConnection(self.get_address(index, 0), timeout=timeout)
        try:
            connection.request(
                method, path, body if body is None or isinstance(body, bytes) else json.dumps(body), headers or {}
            )
            response = connection.getresponse()
            text = response.read()
            return response.status, json.loads(text) if text.startswith(b"{") else {"text": text.decode()}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": {"code": "TRANSPORT", "message": repr(error)}}
        finally:
            connection.close()

    def get_status(self, index: int = 0) -> JSON:
        return self.send_request("GET", "/v1/status", index=index)[1]

    def count_records(self, index: int = 0) -> int | None:
        """Returns None if the request fails."""
        return self.send_request("POST", "/v1/count", {}, index, timeout=10)[1].get("count")

    def list_metric_values(self, name: str, index: int = 0, label: str = "") -> list[float]:
        """Returns the values of the series of the metric name whose labels contain label."""
        lines = self.send_request("GET", "/metrics", index=index)[1]["text"].splitlines()
        return [
            float(line.split()[-1]) for line in lines if line.startswith((name + "{", name + " ")) and label in line
        ]

    def list_shard_nodes(self) -> list[set[int]]:
        """Returns the node indexes of each shard."""
        return [{int(replica["node"][1:]) for replica in shard["replicas"]} for shard in self.get_status()["shards"]]

    def get_peak_mib(self, index: int) -> float:
        with open(f"/proc/{self.processes[index].pid}/status") as status:
            return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) / 1024

    def wait_until_ready(self, timeout: float = 60) -> bool:
        deadline = time.time() + timeout
        while time.time() < deadline:
            if all(self.send_request("GET", "/readyz", index=i, timeout=2)[0] == 200 for i in self.processes):
                return True
            time.sleep(0.2)
        return False

    def is_listening(self) -> bool:
        """Reports whether every started node answers, whether it is ready or not."""
        return all(self.send_request("GET", "/readyz", index=index)[0] for index in self.processes)

    def write_operations(self, operations: list[JSON], index: int = 0, timeout: float = 30) -> list[JSON]:
        """Retries retryable errors until timeout. Returns the errors of the operations that were not applied."""
        deadline, final_errors = time.time() + timeout, []
        headers = {"Idempotency-Key": str(uuid.uuid4())}
        while operations:
            status, body = self.send_request("POST", "/v1/write", {"operations": operations}, index, headers=headers)
            remaining = []
            for operation, result in zip(operations, body["results"] if status == 200 else [body] * len(operations)):
                error = result.get("error")
                if (
                    error
                    and error["code"] in ("OVERLOADED", "UNAVAILABLE", "OUTCOME_UNKNOWN", "TRANSPORT")
                    and time.time() < deadline
                ):
                    remaining.append(operation)
                elif error:
                    final_errors.append(error)
            operations = remaining
            if operations:
                time.sleep(0.05)
        return final_errors

    def __enter__(self) -> Self:
        try:
            for index in range(self.node_count):
                os.mkdir(f"{self.directory}/n{index}")
                if self.prepare_directory:
                    self.prepare_directory(f"{self.directory}/n{index}")
                self.start_node(index)
            subprocess.run(
                [self.binary, "init", "--endpoints", self.get_address(0, 1), "--expect-nodes", str(self.node_count)]
                + self.init_flags,
                check=True,
                stdout=subprocess.DEVNULL,
            )
            assert self.wait_until_ready(SETUP_TIMEOUT), f"the new cluster is not ready after {SETUP_TIMEOUT} s"
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for index in list(self.processes):
            self.stop_node(index, 9)
        if log_directory := os.environ.get("REPRO_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for name in os.listdir(self.directory):
                if name.endswith(".log"):
                    shutil.copy(f"{self.directory}/{name}", log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

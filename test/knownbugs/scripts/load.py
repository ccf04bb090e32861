"""Sends requests at fixed rates, with the program in sendload."""

import json
import os
import subprocess
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from typing import Literal

from cluster import JSON, Cluster

DIMENSIONS = 64  # The default of init.


@dataclass
class Stream:
    kind: Literal["get", "search", "put"]
    rate: int  # Requests per second.
    ids: list[str] = field(default_factory=list)  # A get or a put draws from them.
    batch_size: int = 1
    allow_partial: bool = False
    uses_http: bool = False  # The request is sent once, instead of through the Go client.
    search_options: JSON = field(default_factory=dict)  # Further keys of a search with uses_http.


@dataclass
class StreamResult:
    samples: list[JSON]  # In the order of their send times.

    def list_errors(self) -> list[str]:
        return [sample["error"] for sample in self.samples if sample["error"]]

    def compute_failed_share(self) -> float:
        return len(self.list_errors()) / len(self.samples)

    def compute_latency_ms(self, quantile: float) -> int:
        latencies: list[int] = sorted(sample["latency_ms"] for sample in self.samples)
        return latencies[int(quantile * (len(latencies) - 1))]

    def select_second_half(self) -> "StreamResult":
        return StreamResult(self.samples[len(self.samples) // 2 :])

    def __str__(self) -> str:
        errors = self.list_errors()
        summary = f"{len(errors)} of {len(self.samples)} failed, with a median of {self.compute_latency_ms(0.5)} ms"
        return summary + (f" ({errors[-1][:200]})" if errors else "")


def build_go_program(cluster: Cluster, name: str) -> str:
    """Builds the program in the directory name beside this file, and returns its path."""
    path = f"{cluster.directory}/{name}"
    subprocess.run(["go", "build", "-o", path, f"./{name}"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)
    return path


class LoadSender:
    """Sends each load from a new client, whose endpoints are the nodes at indexes."""

    def __init__(self, cluster: Cluster, indexes: list[int], timeout_seconds: int = 10) -> None:
        self.program = build_go_program(cluster, "sendload")
        self.executor = ThreadPoolExecutor()
        self.config = {
            "endpoints": [cluster.get_address(index, 1) for index in indexes],
            "http_addresses": [cluster.get_address(index, 0) for index in indexes],
            "timeout_seconds": timeout_seconds,
        }

    def run_streams(self, streams: list[Stream], seconds: int) -> list[StreamResult]:
        config = json.dumps(self.config | {"streams": list(map(asdict, streams)), "seconds": seconds})
        return list(map(StreamResult, json.loads(subprocess.check_output([self.program], input=config, text=True))))

    def start_streams(self, streams: list[Stream], seconds: int) -> Future[list[StreamResult]]:
        return self.executor.submit(self.run_streams, streams, seconds)


def list_ids(count: int) -> list[str]:
    return [f"r{i}" for i in range(count)]

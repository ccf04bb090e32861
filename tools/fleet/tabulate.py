#!/usr/bin/env python3
"""Usage: tabulate.py OUTPUT_DIRECTORY TIME_UNIT NODES

Prints where the time of a run of scripts/fleet went, as Markdown. OUTPUT_DIRECTORY holds, at any
depth, the first driver's run-d0.json, and each node's samples-mINDEX.jsonl from sample_machine.py.
"""

import bisect
import json
import math
import statistics
import sys
from collections.abc import Callable, Iterable
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

from sample_machine import CPU_STATES

Sample = dict[str, float]
Machines = dict[int, list[Sample]]
# From the schedule of scripts/fleet, in multiples of TIME_UNIT.
BURST_END, LOST_START, PURGE_START, ZONE_RETURN = 16, 10, 32, 71
PERIODS = {
    "steady": (0, 4),
    "burst": (4, BURST_END),
    "repair": (BURST_END, PURGE_START),
    "purge": (PURGE_START, 48),
    "silent zone": (62, ZONE_RETURN),
    "its return": (ZONE_RETURN, 86),
}
CURRENT_LAG_SECONDS = 1


def print_row(*cells: object) -> None:
    print("|", " | ".join(map(str, cells)), "|")


def print_header(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|" + "---|" * len(cells))


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)]


def select_samples(samples: list[Sample], start: float, end: float) -> list[Sample]:
    first, last = (
        bisect.bisect(samples, bound, key=lambda sample: sample["time"]) for bound in (start, end)
    )
    return samples[max(0, first - 1) : last]


def sum_increase(samples: list[Sample], name: str) -> float:
    """Skips the reset of a counter by a restart."""
    values = [sample[name] for sample in samples if name in sample]
    return sum(max(0, after - before) for before, after in pairwise(values))


def compute_usage(samples: list[Sample]) -> Sample:
    ticks = sum(sum_increase(samples, state) for state in CPU_STATES)
    seconds = samples[-1]["time"] - samples[0]["time"]

    def get_percent(*names: str) -> float:
        return 100 * sum(sum_increase(samples, name) for name in names) / ticks

    node_percent = get_percent("node_user", "node_system")
    return {
        "node, user %": get_percent("node_user"),
        "node, kernel %": get_percent("node_system"),
        "network and other %": get_percent("user", "nice", "system", "irq", "softirq")
        - node_percent,
        "withheld by the host %": get_percent("steal"),
        "idle, disk pending %": get_percent("iowait"),
        "idle %": get_percent("idle"),
        "packets sent/s": sum_increase(samples, "sent_segments") / seconds,
        "disk reads/s": sum_increase(samples, "disk_reads") / seconds,
        "MB written/s": sum_increase(samples, "written_sectors") * 512e-6 / seconds,
    }


def print_usage(machines: Machines, phases: dict[str, tuple[float, float]]) -> None:
    for index, (name, (start, end)) in enumerate(phases.items()):
        usages = [
            compute_usage(select_samples(samples, start, end)) for samples in machines.values()
        ]
        if index == 0:
            print_header("phase: mean and highest of the machines", *usages[0])
        columns = [[usage[column] for usage in usages] for column in usages[0]]
        print_row(
            name, *(f"{statistics.mean(values):,.0f}, {max(values):,.0f}" for values in columns)
        )


def print_completion(
    machines: Machines, name: str, start: float, is_done: Callable[[int, Sample], bool]
) -> float:
    """Returns the time at which 90% of the machines were done."""
    durations = {
        index: next(
            (s["time"] - start for s in samples if s["time"] > start and is_done(index, s)),
            math.inf,
        )
        for index, samples in machines.items()
    }
    last_index = max(durations, key=durations.__getitem__)
    usage = compute_usage(
        select_samples(machines[last_index], start, start + durations[last_index])
    )
    half, most, last = (get_quantile(durations.values(), fraction) for fraction in (0.5, 0.9, 1))
    description = ", ".join(f"{column} {value:.0f}" for column, value in usage.items())
    print_row(
        name,
        len(machines),
        f"{half:.0f}",
        f"{most:.0f}",
        f"{last:.0f}",
        f"n{last_index}: {description}",
    )
    return start + most


def is_current(sample: Sample) -> bool:
    return (
        sample.get("replica_serving", 0) >= 3
        and sample.get("lag_seconds", math.inf) < CURRENT_LAG_SECONDS
    )


def print_completions(
    machines: Machines, nodes: Machines, run_start: float, time_unit: int
) -> tuple[float, float]:
    """Returns the start of the load, and the time at which 90% of the nodes had finished it."""
    print_header("phase", "machines", "half, s", "90%, s", "last, s", "the last machine")
    load_start = min(
        s["time"] for samples in nodes.values() for s in samples if s.get("records", 0) > 1000
    )
    loaded = {
        i: max(s.get("records", 0) for s in select_samples(nodes[i], 0, run_start)) for i in nodes
    }
    typical_count = statistics.median(loaded.values())
    load_end = print_completion(
        nodes,
        "load",
        load_start,
        lambda _, s: s.get("records", 0) >= 0.997 * typical_count and is_current(s),
    )
    live = {
        i: samples
        for i, samples in machines.items()
        if any(s.get("records", 0) for s in samples[-20:])
    }
    original = {i: samples for i, samples in live.items() if i in nodes}
    print_completion(
        original,
        "backlog of the burst",
        run_start + BURST_END * time_unit,
        lambda _, s: is_current(s),
    )
    if spares := {i: samples for i, samples in live.items() if i not in nodes}:
        print_completion(
            spares, "repair", run_start + LOST_START * time_unit, lambda _, s: is_current(s)
        )
    final_counts = {
        i: [s["records"] for s in samples if "records" in s][-1] for i, samples in original.items()
    }
    print_completion(
        original,
        "purge",
        run_start + PURGE_START * time_unit,
        lambda i, s: s.get("records", math.inf) <= 1.002 * final_counts[i] and is_current(s),
    )
    zone = {i: samples for i, samples in original.items() if i % 3 == 2}
    print_completion(
        zone, "return of the zone", run_start + ZONE_RETURN * time_unit, lambda _, s: is_current(s)
    )
    return load_start, load_end


def print_requests(periods: list[dict[str, Any]]) -> None:
    kinds = ("write", "search", "query", "read")
    print_header(
        "period",
        *(f"{kind}: p50, p99 ms" for kind in kinds),
        "writes refused",
        "reads unserved",
        "lag, s",
    )
    for period in periods:
        requests = [period["requests"][kind] for kind in kinds]
        missed = [
            request["refused"] + request["failed"] + request["unsent"] for request in requests
        ]
        print_row(
            f"{period['name']}, {period['seconds']:.0f} s",
            *(f"{request['p50_ms']:,.0f}, {request['p99_ms']:,.0f}" for request in requests),
            f"{missed[0] / max(1, missed[0] + requests[0]['succeeded']):.3%}",
            f"{sum(missed[1:]):,}",
            f"{period['max_server_lag_ms'] / 1000:.1f}",
        )


def main() -> None:
    directory, time_unit = Path(sys.argv[1]), int(sys.argv[2])
    report = json.loads(next(directory.rglob("run-d0.json")).read_text())
    machines = {
        int(path.stem.removeprefix("samples-m")): [
            json.loads(line) for line in path.read_text().splitlines()
        ]
        for path in directory.rglob("samples-m*.jsonl")
    }
    nodes = {index: machines[index] for index in range(int(sys.argv[3]))}
    run_start = datetime.fromisoformat(report["config"]["start_time"]).timestamp()
    phases = {"load, up to the 90%": print_completions(machines, nodes, run_start, time_unit)}
    for name, (start, end) in PERIODS.items():
        phases[name] = (run_start + start * time_unit, run_start + end * time_unit)
    print_usage(nodes, phases)
    print_requests([*report["run"]["periods"], report["run"]["total"]])


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Usage: sample_machine.py HTTP_ADDRESS PID_FILE

Prints the counters of this Linux machine and of its node every two seconds, as lines of JSON.
"""

import contextlib
import json
import re
import sys
import time
import urllib.request
from pathlib import Path

INTERVAL_SECONDS = 2
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SUMMED_METRICS = (
    "records",
    "indexed_vectors",
    "tombstones",
    "ready",
    "slow",
    "replica_is_leader",
    "replica_serving",
)


def read_machine_counters() -> dict[str, float]:
    counters: dict[str, float] = dict(
        zip(CPU_STATES, map(int, Path("/proc/stat").read_text().split()[1:9]), strict=True)
    )
    for line in Path("/proc/net/snmp").read_text().splitlines():
        if re.match(r"Tcp: \d", line):
            counters["sent_segments"], counters["resent_segments"] = map(int, line.split()[11:13])
    disks = [
        [int(field) for field in path.read_text().split()]
        for path in Path("/sys/block").glob("[vsn]*/stat")
    ]
    for name, column in {
        "disk_reads": 0,
        "disk_read_ms": 3,
        "written_sectors": 6,
        "disk_busy_ms": 9,
    }.items():
        counters[name] = sum(disk[column] for disk in disks)
    return counters


def read_node_counters(address: str, pid_file: Path) -> dict[str, float]:
    """Omits the counters that a stopped or stalled node does not provide."""
    counters: dict[str, float] = {}
    with contextlib.suppress(OSError, ValueError):
        fields = Path(f"/proc/{int(pid_file.read_text())}/stat").read_text().split()
        counters["node_user"], counters["node_system"] = int(fields[13]), int(fields[14])
        with urllib.request.urlopen(
            f"http://{address}/metrics", timeout=INTERVAL_SECONDS
        ) as response:
            metrics = response.read().decode()
        for name, labels, value in re.findall(
            r"^lagbound_(\w+)(\{.*\})? (\S+)$", metrics, re.MULTILINE
        ):
            if name in SUMMED_METRICS:
                counters[name] = counters.get(name, 0) + int(float(value))
            elif name == "replica_index_lag_seconds":
                counters["lag_seconds"] = max(
                    counters.get("lag_seconds", 0), round(float(value), 2)
                )
            elif name == "write_refusals_total" and float(value) > 0:
                counters["refused_" + labels.split('"')[1]] = int(float(value))
    return counters


def main() -> None:
    address, pid_file = sys.argv[1:]
    while True:
        sample = (
            {"time": round(time.time(), 1)}
            | read_machine_counters()
            | read_node_counters(address, Path(pid_file))
        )
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


if __name__ == "__main__":
    main()

"""Sends a steady load of single Puts with the Go client, and compares the node's first and last 20 s.

Usage: python3 r16_saved_results_slow_single_writes.py LAGBOUND [--control] [--default-memory]
--control sends the same writes without idempotency keys.
--default-memory uses 512 MiB and 8,000 writes/s for 13 minutes, instead of 128 MiB and up to 30,000 writes/s for 160 s.
"""

# Needs idle cores.
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster
from load import build_go_program
from support import exit_with_verdict

WINDOW_SECONDS = 20
MAX_COST_RATIO = 1.6


def read_cpu_seconds(process_id: int) -> float:
    with open(f"/proc/{process_id}/stat") as stat:
        fields = stat.read().rpartition(") ")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_window(samples: list[tuple[float, int, float]]) -> tuple[float, float]:
    """Returns writes per second, and the node's CPU microseconds per write."""
    seconds, write_count, cpu_seconds = (last - first for first, last in zip(samples[0], samples[-1]))
    return write_count / seconds, 1e6 * cpu_seconds / write_count


def main() -> int:
    memory_mib, rate, seconds = (512, 8000, 780) if "--default-memory" in sys.argv else (128, 30000, 160)
    with Cluster(
        sys.argv[1], BASE_PORT, node_count=1, memory_mib=memory_mib, init_flags=["--replicas", "1", "--shards", "3"]
    ) as cluster:
        writer_path = build_go_program(cluster, "singlewrites")
        command = [writer_path, "-endpoint", cluster.get_address(0, 1), "-duration", f"{seconds}s", "-rate", str(rate)]
        samples = []
        with subprocess.Popen(
            command + ["-omit-keys"] * ("--control" in sys.argv),
            stdout=subprocess.PIPE,
            env=dict(os.environ, GOMAXPROCS="4"),
        ) as writer:
            for line in writer.stdout or ():
                samples.append((time.monotonic(), int(line), read_cpu_seconds(cluster.processes[0].pid)))
                if len(samples) % WINDOW_SECONDS == 0:
                    print(
                        "{} s: {:.0f} writes/s, {:.0f} us of CPU each".format(
                            len(samples), *measure_window(samples[-WINDOW_SECONDS:])
                        ),
                        flush=True,
                    )
        assert writer.returncode == 0, "the writer failed"
    first_rate, first_cost = measure_window(samples[:WINDOW_SECONDS])
    last_rate, last_cost = measure_window(samples[-WINDOW_SECONDS:])
    is_broken = last_cost > MAX_COST_RATIO * first_cost
    print(
        f"{'BUG' if is_broken else 'OK'}: after {samples[-1][1]} writes, CPU time per write went from "
        f"{first_cost:.0f} to {last_cost:.0f} us, "
        f"and throughput from {first_rate:.0f} to {last_rate:.0f} writes/s"
    )
    return int(is_broken)


if __name__ == "__main__":
    exit_with_verdict(main())

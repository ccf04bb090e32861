"""A Python client's link to all endpoints is slow for 22 s, and then faster. The client discards a partial upload,
and its write fails, although one upload would have finished within the timeout.

--control gives the client one endpoint, so it does not fail over."""

# Requires /sys/module/sch_htb.

import subprocess
import sys
import threading
import time

import lagbound

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

NODE_COUNT, SLOW_SECONDS, SLOW_KBITS, LATER_KBITS = 3, 22, 500, 1300


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


def set_link_rate(kbits: int) -> None:
    run_command(f"tc qdisc replace dev lo parent 1:1 handle 2: tbf rate {kbits}kbit burst 4k latency 400ms")


def create_shared_link() -> None:
    run_command("ip link set lo mtu 1500")
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command("tc class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500")
    for port in range(BASE_PORT, BASE_PORT + 10 * NODE_COUNT, 10):
        run_command(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1")


if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, NODE_COUNT, 512) as cluster:
        endpoint_count = 1 if "--control" in sys.argv else NODE_COUNT
        client = lagbound.Client([cluster.get_address(index, 0) for index in range(endpoint_count)])
        operations = [lagbound.Put(f"m{index}", payload="x" * 2000) for index in range(1000)]
        create_shared_link()
        set_link_rate(SLOW_KBITS)
        threading.Timer(SLOW_SECONDS, set_link_rate, [LATER_KBITS]).start()
        started_at = time.monotonic()
        errors = [result.error for result in client.write(operations, raise_on_error=False) if result.error]
        elapsed = time.monotonic() - started_at
    has_bug = bool(errors)
    print(f"{'BUG' if has_bug else 'OK'}: {len(errors)} puts failed in {elapsed:.0f} s: {errors[:1]}")
    exit_with_verdict(has_bug)

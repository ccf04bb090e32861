"""A Python client's write fails if the link to one of its three endpoints is slow, although the others are healthy.

--control does not slow the link."""

import subprocess
import sys
import time

import lagbound

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

SLOW_LINK_COMMANDS = [
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    "tc class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500",
    "tc qdisc add dev lo parent 1:1 tbf rate 520kbit burst 32k latency 30ms",
    f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {BASE_PORT} 0xffff flowid 1:1",
]

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, 3, 512) as cluster:
        client = lagbound.Client([cluster.get_address(index, 0) for index in range(3)])
        for _ in range(3):
            client.put("m0")
        if "--control" not in sys.argv:
            for command in SLOW_LINK_COMMANDS:
                subprocess.run(command.split(), check=True)
        operations = [lagbound.Put(f"m{index}", payload="x" * 2000) for index in range(3000)]
        started_at = time.monotonic()
        errors = [result.error for result in client.write(operations, raise_on_error=False) if result.error]
        elapsed = time.monotonic() - started_at
    has_bug = bool(errors)
    print(f"{'BUG' if has_bug else 'OK'}: {len(errors)} puts failed in {elapsed:.0f} s: {errors[:1]}")
    exit_with_verdict(has_bug)

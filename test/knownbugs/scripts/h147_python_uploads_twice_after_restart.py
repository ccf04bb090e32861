"""After a node's restart, the Python client uploads a write twice, and fails at 4 Mbit/s although 17 s would do.

--control omits the restart."""

# Deterministic.
import subprocess
import sys

import lagbound

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

if __name__ == "__main__":
    with Cluster(sys.argv[1], BASE_PORT, 1, 512, init_flags=["--replicas", "1"]) as cluster:
        client = lagbound.Client(cluster.get_address(0, 0))
        operations = [lagbound.Put(f"m{index}", payload="x" * 2000) for index in range(4000)]
        client.write(operations[:100])
        if "--control" not in sys.argv:
            cluster.stop_node(0)
            cluster.start_node(0)
            assert cluster.wait_until_ready(), "the restarted node is not ready"
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
        subprocess.run("tc qdisc add dev lo root tbf rate 4mbit burst 32k latency 30ms", shell=True, check=True)
        errors = [result.error for result in client.write(operations, raise_on_error=False) if result.error]
    has_bug = bool(errors)
    print(f"{'BUG' if has_bug else 'OK'}: {len(errors)} of {len(operations)} puts failed: {errors[:1]}")
    exit_with_verdict(has_bug)

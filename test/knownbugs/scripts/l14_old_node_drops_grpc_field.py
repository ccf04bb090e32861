"""A node of 0.3.0 ignores `exists` in a count from a gRPC stub that sends no release key.

Needs go, LAGBOUND_SOURCE and LAGBOUND_PREVIOUS_BINARY. --control upgrades that node too."""
# Deterministic.

import os
import subprocess
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, wait_until, write_all

if __name__ == "__main__":
    with Cluster(os.environ["LAGBOUND_PREVIOUS_BINARY"], BASE_PORT) as cluster:
        program = f"{cluster.directory}/countpriced"
        build_command = ["go", "build", "-buildvcs=false", "-o", program, "./test/knownbugs/scripts/countpriced"]
        subprocess.run(build_command, cwd=os.environ["LAGBOUND_SOURCE"], check=True)
        write_all(cluster, [{"op": "put", "id": "m1", "fields": {"price": 1}}, {"op": "put", "id": "m2"}])
        cluster.binary = sys.argv[1]
        for index in range(0 if "--control" in sys.argv else 1, 3):
            cluster.stop_node(index)
            cluster.start_node(index)
            assert cluster.wait_until_ready(), f"n{index} is not ready after its upgrade"
        command = [program, cluster.get_address(0, 1)]
        count = wait_until(lambda: subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.strip(), 60)
    assert count, "no count succeeded"
    print(f"{'OK' if count == '1' else 'BUG'}: {count} records have a price, expected 1")
    exit_with_verdict(count != "1")

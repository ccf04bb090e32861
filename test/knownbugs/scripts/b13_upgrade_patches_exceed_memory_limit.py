"""A batch of small patches that 0.3.0 nodes coordinate and lead takes an upgraded node above --memory-limit.

Needs LAGBOUND_PREVIOUS_BINARY. --control upgrades all three nodes instead of one."""

import os
import sys
import time

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict, write_all, write_schema

BINARY = os.path.abspath(sys.argv[1])
IS_CONTROL = "--control" in sys.argv
MEMORY_MIB = int(os.environ.get("MEMORY_MIB", 128))


def run_scenario() -> tuple[bool, str]:
    schema = write_schema({"price": "int64", **{f"k{i}": "keyword" for i in range(63)}})
    with Cluster(
        os.environ["LAGBOUND_PREVIOUS_BINARY"],
        BASE_PORT,
        memory_mib=MEMORY_MIB,
        init_flags=["--schema", schema, "--shards", "1"],
    ) as cluster:
        write_all(
            cluster,
            [
                {"op": "put", "id": f"m{i}", "fields": {f"k{j}": str(j).ljust(256, "x") for j in range(63)}}
                for i in range(1000)
            ],
            batch_size=10,
        )
        cluster.binary = BINARY
        for index in (0, 1, 2) if IS_CONTROL else (2,):
            cluster.stop_node(index)
            cluster.start_node(index)
            assert cluster.wait_until_ready(), f"n{index} is not ready after its upgrade"
        time.sleep(8)

        def get_peaks() -> list[int]:
            return [round(cluster.get_peak_mib(index)) for index in range(3)]

        assert get_peaks()[2] < MEMORY_MIB, f"the peaks before the patches are {get_peaks()}"
        for price in range(10):
            cluster.write_operations(
                [{"op": "patch", "id": f"m{i}", "fields": {"price": price}} for i in range(1000)], timeout=3
            )
        time.sleep(2)
        return (
            get_peaks()[2] > MEMORY_MIB,
            f"peak RSS of n0, n1 and n2 (upgraded): {get_peaks()} MiB, limit {MEMORY_MIB} MiB",
        )


if __name__ == "__main__":
    has_bug, summary = run_scenario()
    print(("BUG: " if has_bug else "OK: ") + summary)
    exit_with_verdict(has_bug)

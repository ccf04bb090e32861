"""Time the client on small and large inputs: python benchmark.py HTTP_ADDRESS.

It writes the ids py-0 to py-19999 to that cluster, and deletes them at the end.
"""

import sys
import time
from collections.abc import Callable

import numpy as np

import lagbound

RECORD_COUNT = 20_000


def print_timing(name: str, call: Callable[[], object], repeat_count: int, item_count: int) -> None:
    """Print the wall time and this process's CPU time for each item."""
    wall_start, cpu_start = time.perf_counter(), time.process_time()
    for _ in range(repeat_count):
        call()
    scale = 1e6 / (repeat_count * item_count)
    wall, cpu = time.perf_counter() - wall_start, time.process_time() - cpu_start
    print(f"{name:<28} {wall * scale:9.1f} us wall {cpu * scale:8.1f} us CPU")


def run_benchmarks(client: lagbound.Client) -> None:
    """Time each operation."""
    dimensions = client.get_status()["schema"]["dimensions"]
    vectors = np.random.default_rng(0).normal(size=(RECORD_COUNT, dimensions)).astype(np.float32)
    ids = [f"py-{index}" for index in range(RECORD_COUNT)]
    fields: list[lagbound.Fields] = [{"seller": "s1", "price": i} for i in range(RECORD_COUNT)]
    print_timing("put", lambda: client.put(ids[0], embedding=vectors[0]), 300, 1)
    print_timing("get", lambda: client.get(ids[0]), 300, 1)
    print_timing("put_many", lambda: client.put_many(ids, vectors, fields=fields), 1, len(ids))
    print_timing("search, k=10", lambda: client.search(vectors[1]), 300, 1)
    print_timing("read", lambda: client.read(ids), 3, len(ids))
    print_timing("read with embeddings", lambda: client.read(ids, with_embedding=True), 3, len(ids))
    client.write(lagbound.Delete(record_id) for record_id in ids)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    with lagbound.Client(sys.argv[1]) as connection:
        run_benchmarks(connection)

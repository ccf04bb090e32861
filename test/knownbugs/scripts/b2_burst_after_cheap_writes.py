"""A burst of new embeddings that follows cheap writes exceeds the lag bound on every replica.

Usage: python3 b2_burst_after_cheap_writes.py LAGBOUND_BINARY [--control] [--puts]
The cheap writes are price patches, or with --puts, puts that change only the price and repeat the stored
embedding. --control omits them, and sends the same burst.
"""

import json
import os
import random
import sys
import time

from cluster import BASE_PORT, Cluster
from lag import encode_batch, measure_lag, send_batches
from support import exit_with_verdict

DIMENSIONS, RECORD_COUNT, BATCH_SIZE, WRITER_COUNT = 768, 12000, 200, 12
DIGITS, SIGNS = bytes(ord("1") + i % 9 for i in range(256)), bytes(b" -"[i % 2] for i in range(256))


def encode_puts(first_number: int) -> bytes:
    """Returns a batch with random prices, in which each embedding depends only on the id."""
    operations = []
    for number in range(first_number, first_number + BATCH_SIZE):
        generator, text = random.Random(number), bytearray(b",") * (3 * DIMENSIONS)
        text[0::3], text[1::3] = (
            generator.randbytes(DIMENSIONS).translate(SIGNS),
            generator.randbytes(DIMENSIONS).translate(DIGITS),
        )
        operations.append(
            b'{"op":"put","id":"m%d","fields":{"price":%d},"embedding":[%s]}'
            % (number, random.randrange(99999), text[:-1])
        )
    return b'{"operations":[%s]}' % b",".join(operations)


def wait_for_indexes(cluster: Cluster) -> None:
    deadline = time.monotonic() + 60
    while any(replica["index_lag_ms"] > 0 for shard in cluster.get_status()["shards"] for replica in shard["replicas"]):
        assert time.monotonic() < deadline, "the indexes still lag after 60 s"
        time.sleep(0.05)


def main() -> int:
    os.environ.setdefault("GOMAXPROCS", "3")  # Each node behaves as on a 3-core machine.
    with Cluster(sys.argv[1], BASE_PORT, memory_mib=512, init_flags=["--dimensions", str(DIMENSIONS)]) as cluster:
        for first_number in range(0, RECORD_COUNT, BATCH_SIZE):
            assert not cluster.write_operations(json.loads(encode_puts(first_number))["operations"])
        burst = [encode_puts(RECORD_COUNT + i * BATCH_SIZE) for i in range(500)]
        wait_for_indexes(cluster)
        if "--control" not in sys.argv:
            bodies = [encode_puts(first_number) for first_number in range(0, RECORD_COUNT, BATCH_SIZE)]
            if "--puts" not in sys.argv:
                bodies = [
                    encode_batch(
                        [
                            {"op": "patch", "id": f"m{number}", "fields": {"price": random.randrange(99999)}}
                            for number in random.sample(range(RECORD_COUNT), 1000)
                        ]
                    )
                    for _ in range(50)
                ]
            print("cheap writes:", send_batches(cluster, lambda: random.choice(bodies), 4, WRITER_COUNT))
        wait_for_indexes(cluster)
        time.sleep(3)
        return measure_lag(cluster, lambda: send_batches(cluster, lambda: burst and burst.pop(), 6, WRITER_COUNT))


if __name__ == "__main__":
    exit_with_verdict(main())

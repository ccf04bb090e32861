"""A default search for a rare 0/1 tag misses most tagged records if the other dimensions are 300 times larger.

Usage: python3 w23_ties_hide_rare_components.py LAGBOUND_BINARY [--control]
With --control, all dimensions have the same scale.
"""

# Deterministic.
import random
import sys

from cluster import BASE_PORT, Cluster
from support import exit_with_verdict

RECORD_COUNT, TAG_COUNT, TAG_PROBABILITY = 20000, 32, 0.003


def run_scenario(binary: str, is_control: bool) -> int:
    generator, scale = random.Random(1), 1 if is_control else 300

    def create_embedding() -> list[float]:
        return [round(generator.gauss(0, scale), 3) for _ in range(32)] + [
            float(generator.random() < TAG_PROBABILITY) for _ in range(TAG_COUNT)
        ]

    with Cluster(binary, BASE_PORT, 1, 512, ["--replicas", "1", "--dimensions", "64", "--metric", "dot"]) as cluster:
        for start in range(0, RECORD_COUNT, 500):
            assert not cluster.write_operations(
                [{"op": "put", "id": str(i), "embedding": create_embedding()} for i in range(start, start + 500)]
            )
        recalls = {False: 0.0, True: 0.0}
        for tag in range(TAG_COUNT):
            for is_exact in recalls:
                query = [float(i == 32 + tag) for i in range(64)]
                status, body = cluster.send_request(
                    "POST", "/v1/search", {"embedding": query, "exact": is_exact, "consistency": "strong"}
                )
                assert status == 200, body
                recalls[is_exact] += sum(record["distance"] == -1 for record in body["records"]) / 10 / TAG_COUNT
    assert recalls[True] > 0.999
    is_violated = recalls[False] < 0.95
    print(f"{'BUG' if is_violated else 'OK'}: recall@10 is {recalls[False]:.3f}")
    return int(is_violated)


if __name__ == "__main__":
    exit_with_verdict(run_scenario(sys.argv[1], "--control" in sys.argv))

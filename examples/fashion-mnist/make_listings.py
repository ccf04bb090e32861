#!/usr/bin/env python3
"""Convert Fashion-MNIST to listings in JSON Lines, on standard output.

Each image becomes a listing whose embedding is its 784 pixels and whose category is its
label. Sellers, prices and expiry times are generated from a fixed seed.

    apt-get install dataset-fashion-mnist
    lagbound dev --dimensions 784 --metric l2
    python3 make_listings.py | lagbound import -
    lagbound search --like-id fm0 -k 5
"""

import argparse
import gzip
import json
import random
import signal
import sys
import time
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

CATEGORIES = "t-shirt trousers pullover dress coat sandal shirt sneaker bag ankle-boot".split()  # noqa: SIM905
PIXEL_COUNT = 28 * 28
IMAGE_HEADER_BYTES = 16
LABEL_HEADER_BYTES = 8
SECONDS_PER_DAY = 86_400


def generate_listings(directory: Path, now: int) -> Iterator[dict[str, object]]:
    """Yield one listing for each training image. About 8% expire before now."""
    images = gzip.decompress((directory / "train-images-idx3-ubyte.gz").read_bytes())
    labels = gzip.decompress((directory / "train-labels-idx1-ubyte.gz").read_bytes())
    generator = random.Random(0)
    for index, label in enumerate(labels[LABEL_HEADER_BYTES:]):
        offset = IMAGE_HEADER_BYTES + index * PIXEL_COUNT
        yield {
            "id": f"fm{index}",
            "fields": {
                "seller": f"s{generator.randrange(1000)}",
                "category": CATEGORIES[label],
                "price": generator.randrange(500, 20_000),
                "expires_at": now + generator.randrange(-8 * SECONDS_PER_DAY, 92 * SECONDS_PER_DAY),
            },
            "embedding": list(images[offset : offset + PIXEL_COUNT]),
            "payload": {"title": f"Used {CATEGORIES[label]} no. {index}"},
        }


def main() -> None:
    """Parse the command line and print the listings."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--directory", type=Path, default=Path("/usr/share/datasets/fashion-mnist"))
    parser.add_argument("--limit", type=int, default=60_000, help="number of listings")
    arguments = parser.parse_args()
    if arguments.limit < 0:
        parser.error(f"--limit is {arguments.limit}, expected 0 or more")
    # End without a traceback if the importer stops reading.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    listings = generate_listings(arguments.directory, int(time.time()))
    try:
        for listing in islice(listings, arguments.limit):
            print(json.dumps(listing, separators=(",", ":")))
    except FileNotFoundError as error:
        sys.exit(f"{error}: install dataset-fashion-mnist, or pass --directory")


if __name__ == "__main__":
    main()

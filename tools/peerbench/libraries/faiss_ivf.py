"""Answers peerbench's searches with faiss's IVF index. ../README.md has the protocol."""

import functools
import math
import sys
import time
from pathlib import Path

import faiss  # type: ignore[import-not-found]
import numpy as np
from numpy.typing import NDArray

RESULT_COUNT = 10
CANDIDATE_COUNT = 16
TRAINING_ROWS_PER_LIST = 40


def read_table(path: Path) -> list[list[str]]:
    return [line.split("\t") for line in path.read_text().splitlines()]


class Library:
    def __init__(self, directory: Path) -> None:
        sellers, categories, prices = zip(*read_table(directory / "fields.tsv"), strict=True)
        self.sellers, self.categories = np.array(sellers), np.array(categories)
        self.prices = np.array(prices, dtype=np.int64)
        self.filters = read_table(directory / "filters.tsv")
        self.embeddings = np.fromfile(directory / "embeddings.f32", dtype="<f4").reshape(
            len(prices), -1
        )
        self.queries = np.fromfile(directory / "queries.f32", dtype="<f4").reshape(
            len(self.filters), -1
        )
        # 2,000,000 rows get 4,096 lists.
        self.list_count = 2 ** round(math.log2(3 * math.sqrt(len(prices))))
        description = f"IVF{self.list_count},SQ8"
        self.index = faiss.index_factory(
            self.embeddings.shape[1], description, faiss.METRIC_INNER_PRODUCT
        )
        self.index.train(self.embeddings[: TRAINING_ROWS_PER_LIST * self.list_count])
        self.index.add(self.embeddings)
        faiss.omp_set_num_threads(1)
        self.match_keywords = functools.cache(self.compute_keyword_matches)
        self.get_bitmap = functools.cache(self.compute_bitmap)

    def compute_keyword_matches(self, seller: str, categories: str) -> NDArray[np.bool_]:
        matches = np.ones(len(self.prices), dtype=np.bool_)
        if seller:
            matches &= self.sellers == seller
        if categories:
            matches &= np.isin(self.categories, categories.split(","))
        return matches

    def compute_bitmap(self, query_index: int) -> NDArray[np.uint8] | None:
        seller, categories, min_price, end_price = self.filters[query_index]
        matches = self.match_keywords(seller, categories)
        if end_price != "0":
            matches = matches & (self.prices >= int(min_price)) & (self.prices < int(end_price))
        return None if matches.all() else np.packbits(matches, bitorder="little")

    def time_search(self, query_index: int, probe_count: int) -> list[int]:
        """Returns the CPU time in nanoseconds, without that of the bitmap, and the rows."""
        parameters = faiss.SearchParametersIVF(nprobe=probe_count)
        if (bitmap := self.get_bitmap(query_index)) is not None:
            selector = faiss.IDSelectorBitmap(len(bitmap), faiss.swig_ptr(bitmap))
            parameters.sel = selector
        query = self.queries[query_index : query_index + 1]
        start = time.thread_time_ns()
        rows = self.index.search(query, CANDIDATE_COUNT, params=parameters)[1][0]
        rows = rows[rows >= 0]
        rows = rows[np.argsort(-(self.embeddings[rows] @ query[0]))[:RESULT_COUNT]]
        return [time.thread_time_ns() - start, *rows]


def serve_searches(library: Library) -> None:
    print(f"nprobe:1:{library.list_count}", flush=True)
    for line in sys.stdin:
        probe_count, first, count = map(int, line.split()[1:])
        results = [
            library.time_search(query_index, probe_count)
            for query_index in range(first, first + count)
        ]
        print("\n".join(" ".join(map(str, result)) for result in results), flush=True)


if __name__ == "__main__":
    serve_searches(Library(Path(sys.argv[1])))

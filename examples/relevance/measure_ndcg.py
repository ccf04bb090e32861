"""Measures the nDCG@10 of text search on a judged collection, through the HTTP API.

    lagbound dev
    python examples/relevance/measure_ndcg.py DIRECTORY

The cluster must be empty. DIRECTORY has BEIR's layout: corpus.jsonl.gz (_id, title, text),
queries.jsonl (_id, text) and qrels.tsv.gz (a header, then query, document and grade).
"""

import argparse
import gzip
import json
import math
import time
from collections.abc import Iterable
from pathlib import Path
from statistics import mean

import lagbound

STATISTICS_DELAY = 30
FIELD_WEIGHTS = {"title": 3, "text": 1}


def load_corpus(client: lagbound.Client, directory: Path) -> None:
    with gzip.open(directory / "corpus.jsonl.gz", "rt") as lines:
        documents = [json.loads(line) for line in lines]
    client.set_text(language="en")
    for name, weight in FIELD_WEIGHTS.items():
        mean_length = mean(len(document[name].split()) for document in documents)
        client.add_index(name, "text", weight=weight, mean_length=mean_length)
    while any(index["state"] != "ready" for index in client.get_status()["indexes"]):
        time.sleep(0.2)
    fields = [{name: document[name] for name in FIELD_WEIGHTS} for document in documents]
    client.put_many([document["_id"] for document in documents], fields=fields, elastic=True)
    time.sleep(STATISTICS_DELAY)


def read_judgments(directory: Path) -> dict[str, dict[str, int]]:
    judgments: dict[str, dict[str, int]] = {}
    with gzip.open(directory / "qrels.tsv.gz", "rt") as lines:
        for line in list(lines)[1:]:
            query_id, document_id, grade = line.split()
            judgments.setdefault(query_id, {})[document_id] = int(grade)
    return judgments


def compute_dcg(grades: Iterable[int]) -> float:
    return sum(grade / math.log2(rank + 2) for rank, grade in enumerate(list(grades)[:10]))


def main() -> None:
    parser = argparse.ArgumentParser(description="Measures the nDCG@10 of text search.")
    parser.add_argument("directory", type=Path)
    parser.add_argument("address", nargs="?", default="127.0.0.1:7400", help="a node's HTTP port")
    arguments = parser.parse_args()
    judgments = read_judgments(arguments.directory)
    with (arguments.directory / "queries.jsonl").open() as lines:
        queries = {query["_id"]: query["text"] for query in map(json.loads, lines)}
    with lagbound.Client(arguments.address, timeout=120) as client:
        load_corpus(client, arguments.directory)
        ratios = []
        for query_id, grades in judgments.items():
            page = client.search(text={"query": queries[query_id], "match": "any"})
            if ideal := compute_dcg(sorted(grades.values(), reverse=True)):
                ratios.append(compute_dcg(grades.get(id, 0) for id in page.ids) / ideal)
    print(f"nDCG@10 of {len(ratios)} queries: {mean(ratios):.4f}")


if __name__ == "__main__":
    main()

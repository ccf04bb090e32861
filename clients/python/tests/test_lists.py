"""Keyword lists in the client, in the files of pandas and pyarrow, and in the example."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import REPOSITORY, Cluster, RunCommand, start_cluster

from lagbound import Client, InvalidArgumentError

EXAMPLE_DIRECTORY = REPOSITORY / "examples" / "results-page"
LISTS: list[list[str] | None] = [
    ["42", "007", "42"],
    ['it\'s "a", b|c', "", "é\xa0\\\n", "None"],
    [f"country {index}" for index in range(64)],
    [],
    None,
]
IDS = [f"m{index}" for index in range(len(LISTS))]


@pytest.fixture(scope="module")
def cluster(binary: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    schema_flag = f"--schema={EXAMPLE_DIRECTORY / 'schema.json'}"
    with start_cluster(binary, tmp_path_factory.mktemp("lists"), schema_flag) as cluster:
        yield cluster


def read_sizes(client: Client) -> list[object]:
    return [client.get(id).fields.get("sizes") for id in IDS]


@pytest.mark.parametrize(
    "sizes",
    [("a", "b"), {"b", "a"}, np.array(["b", "a"])[::-1], np.array(["a", "b"], dtype=object)],
)
def test_collections_become_lists(client: Client, sizes: Any) -> None:  # noqa: ANN401
    client.put("m", fields={"sizes": sizes})
    assert client.get("m").fields == {"sizes": ["a", "b"]}
    assert client.count({"$or": [{"sizes": {"all": sizes}}, {"$id": "n"}]}) == 1


@pytest.mark.parametrize("sizes", [["a", None], ["a", np.nan], [41], [["a"]], np.array([["a"]])])
def test_other_elements_are_refused(client: Client, sizes: Any) -> None:  # noqa: ANN401
    with pytest.raises(InvalidArgumentError, match=r"fields\.sizes .*list of str"):
        client.put("m", fields={"sizes": sizes})


@pytest.mark.parametrize("path", ["a.csv", "arrays.csv", "a.jsonl", "a.parquet", "nested.parquet"])
def test_import_lists(client: Client, run_command: RunCommand, path: str) -> None:
    frame = pd.DataFrame({"id": IDS, "sizes": LISTS})
    frame.to_csv("a.csv", index=False)
    frame.to_json("a.jsonl", orient="records", lines=True)
    frame.to_parquet("a.parquet")
    pd.read_parquet("a.parquet").to_csv("arrays.csv", index=False)
    nested = pa.table({"id": IDS, "fields": [{"sizes": sizes} for sizes in LISTS]})
    pq.write_table(nested, "nested.parquet")
    result = run_command("import", path)
    assert result.returncode == 0, result.stderr
    assert read_sizes(client) == LISTS

    assert run_command("export", "out.parquet").returncode == 0
    assert pq.read_table("out.parquet").sort_by("id")["sizes"].to_pylist() == LISTS


def test_import_parquet_lists_of_numbers(client: Client, run_command: RunCommand) -> None:
    sizes = [[41, 42], [None], [41, None], [41.5], [float("nan")]]
    pq.write_table(pa.table({"id": IDS, "sizes": sizes}), "a.parquet")
    result = run_command("import", "a.parquet")
    assert re.findall(r"row (\d): sizes(\[\d\] is [\w.]+)", result.stderr) == [
        ("2", "[0] is null"),
        ("3", "[1] is null"),
        ("4", "[0] is 41.5"),
        ("5", "[0] is null"),
    ]
    assert client.get("m0").fields == {"sizes": ["41", "42"]}


@pytest.mark.parametrize("sizes", [[["a"]], [{"name": "a"}]])
def test_import_refuses_nested_lists(run_command: RunCommand, sizes: list[object]) -> None:
    pq.write_table(pa.table({"id": ["m"], "sizes": [sizes]}), "a.parquet")
    assert "a flat list" in run_command("import", "a.parquet").stderr


def test_results_page_example(client: Client, cluster: Cluster) -> None:
    result = subprocess.run(
        [sys.executable, EXAMPLE_DIRECTORY / "results_page.py", cluster.http_addresses[0]],
        env={"PYTHONPATH": ":".join(sys.path), "PYTHONDONTWRITEBYTECODE": "1"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    listings: dict[str, Any] = {
        record.id: record.fields for record in client.iterate_records(consistency="strong")
    }
    expected_ids = {
        id
        for id, fields in listings.items()
        if fields["category"] == "sneakers"
        and fields["price"] < 10000
        and {"41", "42"} & set(fields["sizes"])
        and "DE" in (fields["ships_to"] or ["DE"])
    } - {"example-1", "example-7", "example-12"}
    assert result.stdout.startswith(f"{len(expected_ids)} listings\nsizes: ")
    sellers = dict(re.findall(r"^(example-\d+) (\w+)", result.stdout, re.MULTILINE))
    assert len(sellers.keys() & expected_ids) == 16
    assert max(Counter(sellers.values()).values()) == 2

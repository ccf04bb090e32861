"""`lagbound import` and `export` with the files that pandas and pyarrow write and read."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import RunCommand

from lagbound import Client


@pytest.mark.parametrize("name", ["snappy", "zstd", "gzip", "csv", "jsonl"])
def test_import_data_frame(client: Client, run_command: RunCommand, name: str) -> None:
    columns = {
        "ID": [1, 2, 3],
        "seller": pd.Categorical(["007", None, "s"]),
        "category": [None] * 3,
        "price": pd.array([2**40 + 1, None, -5], dtype="Int64"),
        "expires_at": [1_800_000_000, np.nan, 5],
        "embedding": [np.array([0.1, 0.2, 0.3, 0.4]), None, np.ones(4)],
        "title": ["x", "y", None],
    }
    frame = pd.DataFrame(columns, index=[7, 3, 5])
    if name == "csv":
        frame.to_csv(path := "in.csv", index=False)
    elif name == "jsonl":
        frame.to_json(path := "in.jsonl", orient="records", lines=True)
    else:
        frame.to_parquet(path := "in.parquet", compression=name, row_group_size=2)
    result = run_command("import", path, "--payload-columns", "title")
    assert result.returncode == 0, result.stderr
    first, second = client.get("1"), client.get("2")
    assert first.fields == {"seller": "007", "price": 2**40 + 1, "expires_at": 1_800_000_000}
    np.testing.assert_array_equal(first.embedding, np.array([0.1, 0.2, 0.3, 0.4], np.float32))
    assert (second.fields, second.embedding, second.payload) == ({}, None, {"title": "y"})
    assert client.count(consistency="strong") == 3


@pytest.mark.parametrize(
    ("name", "values", "message"),
    [
        ("price", pa.array([19.99]), 'row 1: price is "19.99", expected an int64'),
        ("price", pa.array([Decimal("-19.99")]), 'price is "-19.99"'),
        ("price", pa.array([2.0**60]), "expected an int64"),
        ("price", pa.array([2**63], pa.uint64()), "outside the int64 range"),
        ("expires_at", pa.array([1], pa.timestamp("ms")), "Unix seconds"),
        ("embedding", pa.array([[None, 1.0, 1.0, 1.0]]), "embedding[0] is null"),
        ("embedding", pa.array([[1e300] * 4], pa.list_(pa.float64(), 4)), "finite float32"),
        ("seller", pa.array([["a"]]), "is a list"),
        ("price", pa.array([1], pa.duration("ms")), "has type duration"),
        ("expires_at", pa.array(pd.period_range("2030-01-01", periods=1)), "pandas.period"),
        ("seller", pa.array(["s77"], pa.json_()), "expected valid JSON"),
        ("seller", pa.array(["{}"], pa.json_()), "expected a string or an int64"),
    ],
)
def test_import_refuses_lossy_parquet_value(
    client: Client, run_command: RunCommand, name: str, values: object, message: str
) -> None:
    pq.write_table(pa.table({"id": ["a"], name: values}), "in.parquet")
    result = run_command("import", "in.parquet")
    assert result.returncode == 1
    assert message in result.stderr
    assert client.count(consistency="strong") == 0


def test_import_decodes_json_columns(client: Client, run_command: RunCommand) -> None:
    client.put("a", fields={"category": "c"})
    cells = {"id": '"a"', "seller": ' "s77"', "price": "7\n", "category": "null", "size": '{"a":1}'}
    table = pa.table({name: pa.array([text], pa.json_()) for name, text in cells.items()})
    pq.write_table(table, "in.parquet")
    result = run_command("import", "in.parquet", "--payload-columns", "size")
    assert result.returncode == 0, result.stderr
    record = client.get("a")
    assert (record.fields, record.payload) == ({"seller": "s77", "price": 7}, {"size": {"a": 1}})


def test_import_accepts_duration_only_if_cast_or_ignored(
    client: Client, run_command: RunCommand
) -> None:
    frame = pd.DataFrame({"x": [{"a": [1], "b": 2}], "price": pd.to_timedelta(["1s"]), "id": [7]})
    frame.to_parquet("in.parquet")
    frame.to_parquet("partitioned", partition_cols=["price"])
    for path in ("in.parquet", "partitioned"):
        assert "has type duration" in run_command("import", path, "--ignore-columns=x").stderr
        assert run_command("import", path, "--ignore-columns=x,price").returncode == 0
    # The table keeps pandas' metadata, which still names a duration.
    pq.write_table(pq.read_table("in.parquet").set_column(1, "price", [[1]]), "cast.parquet")
    assert run_command("import", "cast.parquet", "--ignore-columns=x").returncode == 0
    assert client.get("7").fields == {"price": 1}


def test_pyarrow_reads_export(client: Client, run_command: RunCommand) -> None:
    client.put("a", fields={"seller": "", "price": 2**63 - 1}, embedding=[0.5, 1, 2, 3], payload=[])
    client.put("b")
    assert run_command("export", "out.parquet").returncode == 0
    table = pq.read_table("out.parquet", columns=["id", "seller", "price", "embedding", "payload"])
    assert [list(row.values()) for row in table.sort_by("id").to_pylist()] == [
        ["a", "", 2**63 - 1, [0.5, 1, 2, 3], "[]"],
        ["b", None, None, None, None],
    ]

"""An import takes the columns that Hive's layout keeps in the names of directories."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from process.interchange.table_helpers import (
    assert_rejected,
    create_table,
    make_table_name,
    read_rows,
)

ROWS = [
    (1, datetime.date(2024, 1, 31), 7, "a/b=c+d %"),
    (1, datetime.date(2024, 2, 1), 10, None),
]


def write_partition(directory, name, text):
    path = directory / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


@pytest.mark.parametrize("options", [[], ["--key=day,id"]])
def test_created_table_has_the_partition_columns(cluster, connection, tmp_path, options):
    names = ["id", "day", "hour", "region"]
    rows = pa.table(dict(zip(names, zip(*ROWS, strict=True), strict=True)))
    pq.write_to_dataset(rows, tmp_path / "run=1" / "events", partition_cols=names[1:])
    table = make_table_name()
    cluster.run_command("import", "--create", table, *tmp_path.rglob("*.parquet"), *options)
    assert connection.execute(f"TABLE {table} ORDER BY day").fetchall() == ROWS


@pytest.mark.parametrize(
    ("name", "text"),
    [("rows.csv", "id,note\n1,a\n2,\n"), ("rows.jsonl", '{"id": 1, "note": "a"}\n{"id": 2}\n')],
)
def test_existing_table_takes_only_its_columns(cluster, connection, tmp_path, name, text):
    table = create_table(connection, "id int, shop int, note text, PRIMARY KEY (shop, id)")
    path = write_partition(tmp_path, f"other=1/Shop=07/note=b/{name}", text)
    cluster.run_command("import", table, path)
    assert read_rows(connection, table) == ["(1,7,a)", "(2,7,)"]


def test_invalid_value_is_rejected_unless_the_path_is_ignored(cluster, connection, tmp_path):
    table = create_table(connection, "id int, shop int")
    path = write_partition(tmp_path, "shop=north/rows.csv", "id\n1\n")
    assert_rejected(cluster, ["import", table, path], '"shop"', '"north"')
    cluster.run_command("import", table, path, "--ignore-path-partitions")
    assert read_rows(connection, table) == ["(1,)"]


@pytest.mark.parametrize("options", [[], ["--decimal-separator=comma"]])
@pytest.mark.parametrize("type_name", ["float8", "numeric", None])
def test_number_in_a_path_has_a_decimal_point(cluster, connection, tmp_path, options, type_name):
    columns = f"id int, weight float8, rate {type_name}"
    table = create_table(connection, columns) if type_name else make_table_name()
    path = write_partition(tmp_path, "rate=1.125/rows.csv", "id;weight\n1;2,5\n")
    cluster.run_command("import", "--create", table, path, *options)
    assert read_rows(connection, table) == ["(1,2.5,1.125)"]

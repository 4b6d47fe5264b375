"""An import never hides that rows of its input have the same key."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from process.interchange.table_helpers import (
    assert_rejected,
    create_table,
    make_table_name,
    read_rows,
)

ORDER_LINES = "order_id,line\n1,1\n1,2\n2,1\n2,2\n"


@pytest.mark.parametrize("flags", [[], ["--atomic"]])
def test_create_rejects_duplicates_unless_the_last_row_is_kept(
    cluster, connection, write_file, flags
):
    table, path = make_table_name(), write_file("lines.csv", ORDER_LINES)
    command = ["import", "--create", "--key=order_id", *flags, table, path]
    message = f"duplicate key (order_id)=(1) in line 2 of {path} and line 3 of {path}; 2 of 4 rows"
    assert_rejected(cluster, command, message, "Nothing was imported")
    assert table not in cluster.run_command("tables").stdout
    assert cluster.run_command(*command, "--duplicate-keys=keep-last").stderr == ""
    assert read_rows(connection, table) == ["(1,2)", "(2,2)"]
    assert_rejected(cluster, command, message)


def test_import_with_unique_keys_can_be_repeated(cluster, connection, write_file):
    table, path = make_table_name(), write_file("lines.csv", ORDER_LINES)
    for _ in range(2):
        result = cluster.run_command("import", "--create", "--key=order_id,line", table, path)
        assert result.stdout.endswith(f"Imported 4 rows into {table}\n")
        assert len(read_rows(connection, table)) == 4


def test_existing_table_keeps_the_last_row_and_reports_it(cluster, connection, write_file):
    table = create_table(connection, "order_id int PRIMARY KEY, line int")
    command = ["import", table, write_file("lines.csv", ORDER_LINES)]
    assert_rejected(cluster, [*command, "--duplicate-keys=error"], "(order_id)=(1)")
    assert read_rows(connection, table) == []
    result = cluster.run_command(*command)
    assert "note: duplicate key (order_id)=(1)" in result.stderr
    assert result.stdout == f"Imported 4 rows into {table}, with 2 distinct keys\n"
    assert read_rows(connection, table) == ["(1,2)", "(2,2)"]


def test_duplicate_is_found_across_files_and_formats(cluster, write_file, tmp_path):
    first_path = write_file(
        "first.jsonl",
        '{"shop":"a","id":1,"note":"x"}\n{"shop":"b","id":1}\n{"shop":"c","id":1,"note":"y"}\n',
    )
    second_path = tmp_path / "second.parquet"
    pq.write_table(pa.table({"id": [2, 2, 1], "shop": ["a", "b", "b"]}), second_path)
    assert_rejected(
        cluster,
        ["import", "--create", "--key=shop,id", make_table_name(), first_path, second_path],
        f'(shop, id)=("b", 1) in line 2 of {first_path} and row 3 of {second_path}; 1 of 6 rows',
    )


@pytest.mark.parametrize(
    ("key_type", "values", "expected_key"),
    [
        ("numeric(5,2)", ["1.5", "1.50"], "1.50"),
        ("float8", ["0", "-0"], "0"),
        ("boolean", ["yes", "TRUE"], "true"),
        ("date", ["2024-12-31", "31-Dec-2024"], "2024-12-31"),
        ("timestamptz", ["2024-01-01 12:00Z", "2024-01-01 13:00+01:00"], "2024-01-01 12:00:00"),
        ("uuid", ["a" * 32, "A" * 32], "aaaaaaaa-aaaa-"),
        ("bytea", ["A", r"\x41"], r"\x41"),
    ],
)
def test_keys_are_compared_as_stored(
    cluster, connection, write_file, key_type, values, expected_key
):
    table = create_table(connection, f"id {key_type} PRIMARY KEY")
    path = write_file("keys.csv", "\n".join(["id", *values]))
    command = ["import", "--duplicate-keys=error", table, path]
    assert_rejected(cluster, command, f"duplicate key (id)=({expected_key}")


def test_duplicate_is_found_among_spilled_keys(cluster, tmp_path, monkeypatch):
    path, spill_directory = tmp_path / "rows.parquet", tmp_path / "spill"
    pq.write_table(pa.table({"id": pa.chunked_array([pa.arange(0, 5_000_000), [7]])}), path)
    command = ["import", "--create", "--key=id", make_table_name(), path]
    monkeypatch.setenv("TMPDIR", str(spill_directory))
    assert_rejected(cluster, command, "Set TMPDIR", "Nothing was imported")
    spill_directory.mkdir()
    assert_rejected(cluster, command, "(id)=(7) in row 8 ", "row 5000001 ", "1 of 5000001 rows")
    assert list(spill_directory.iterdir()) == []

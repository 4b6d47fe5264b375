"""Import stores each value as the file has it, or names the reason why it cannot."""

import datetime
import decimal
import json
import random
import resource
import subprocess
import sys

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cluster_control import BUILD_DIRECTORY
from process.interchange.table_helpers import (
    assert_rejected,
    create_table,
    make_table_name,
    read_rows,
)


def import_new_table(cluster, *arguments, key="id"):
    table = make_table_name()
    cluster.run_command("import", "--create", "--key", key, table, *arguments)
    return table


def read_column(connection, table, column, order="id"):
    query = f"SELECT pg_typeof({column})::text, {column}::text FROM {table} ORDER BY {order}"
    rows = connection.execute(query).fetchall()
    return rows[0][0], [row[1] for row in rows]


TEXT_COLUMNS = [
    ["0714.10", "8528.72"],
    ["00020304", "00020305"],
    ["+31 201 234 567", "+31 202 345 678"],
    ["201 234 567", "202 345 678"],
    ["+5", "+6"],
    ["NO", "NO"],
    ["on", "off"],
    ["2,9", "5"],
    ["1,200", "3,400"],
    ["(12)", "(13)"],
    ["12E3", "14E2"],
    ["3.1", "3.10"],
    ["1.", "2."],
    ["Nan", "Inf"],
    ["1234-5-6", "4711-10-12"],
    ["2024.1.2", "2024.2.1"],
    ["2024-01-02 03:04:05.123456789", "2024-01-02 03:04:05"],
    ["2024-01-02 03:04", "2024-01-02 03:04+01"],
    ["0123456789abcdef-0123456789abcdef", "{00000000-0000-0000-0000-000000000001}"],
    ["1" * 39, "2"],
]
TYPED_COLUMNS = [
    ("bigint", ["-9223372036854775808", "0"]),
    ("bigint", ["20240102", "20240103"]),
    ("numeric", ["9223372036854775808", "1"]),
    ("numeric", ["4.250", "17.125"]),
    ("numeric", ["9007199254740993.5", "1.5"]),
    ("double precision", ["1e-05", "0.1"]),
    ("double precision", ["NaN", "2.5"]),
    ("boolean", ["true", "false"]),
    ("date", ["2024-01-02", "9999-12-31"]),
]


def test_created_columns_keep_every_value(cluster, connection, write_file):
    columns = [("text", values) for values in TEXT_COLUMNS] + TYPED_COLUMNS
    lines = ["id," + ",".join(f"c{index}" for index in range(len(columns)))]
    lines += [f"{row}," + ",".join(f'"{values[row]}"' for _, values in columns) for row in (0, 1)]
    table = import_new_table(cluster, write_file("rows.csv", "\n".join(lines)))
    assert [read_column(connection, table, f"c{index}") for index in range(len(columns))] == columns


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("rows.csv", "id\n2.1\n2.10\n2.5\n"),
        ("rows.jsonl", '{"id": 2.1}\n{"id": 2.10}\n{"id": 2.5}\n'),
    ],
)
def test_a_key_with_fractions_is_text(cluster, connection, write_file, name, text):
    table = import_new_table(cluster, write_file(name, text))
    assert read_column(connection, table, "id") == ("text", ["2.1", "2.10", "2.5"])


def test_no_column_decides_how_another_is_read(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY, a float8, b float8, c date, d date")
    cluster.run_command("import", table, write_file("rows.csv", 'id,a,b\n1,"0,5",2.750\n'))
    assert read_rows(connection, table) == ["(1,0.5,2.75,,)"]
    path = write_file("rows.csv", "id;a;b\n1;0,5;2.750\n")
    assert_rejected(cluster, ["import", table, path], 'column "b"', "--decimal-separator")
    path = write_file("rows.csv", "id,c,d\n1,31/01/2024,02/03/2024\n")
    assert_rejected(cluster, ["import", table, path], 'column "d"', "--date-order")


@pytest.mark.parametrize(
    ("text", "expected_fragments"),
    [
        ('id,note\n1,"open\n2,x\n3,"y"\n', ["line 2", "followed by 'y'"]),
        ('id,note\n1,"a \\"b\\" c"\n', ["line 2", "two quotes"]),
        ("id,note\n1,a\nid,note\n2,b\n", ["line 3", "repeats the header"]),
        ("id\tnote\n1\t\\N\n", ["line 2", "--null '\\N'"]),
        ("id,note\n1,M\udcfcnchen\n", ["line 2", "--encoding"]),
        ("id,xmax\n1,2\n", ['"xmax"', "system column"]),
        (f"id,{'n' * 64}\n1,2\n", ["64 bytes"]),
    ],
)
def test_an_ambiguous_file_creates_nothing(
    cluster, connection, write_file, text, expected_fragments
):
    table = make_table_name()
    arguments = ["import", "--create", "--key=id", table, write_file("rows.csv", text)]
    assert_rejected(cluster, arguments, "Nothing was imported", *expected_fragments)
    assert table not in cluster.run_command("tables").stdout


@pytest.mark.parametrize("encoding", ["windows-1252", "utf-16"])
def test_encoding_option_decodes_every_block(cluster, connection, tmp_path, encoding):
    path = tmp_path / "rows.csv"
    rows = "".join(f'{key}, "München, €"\n' for key in range(100_000))
    path.write_text(f"id, straße\n{rows}", encoding=encoding)
    table = import_new_table(cluster, path, "--encoding", encoding)
    query = f"SELECT straße, count(*) FROM {table} GROUP BY 1"
    assert connection.execute(query).fetchall() == [("München, €", 100_000)]
    assert_rejected(cluster, ["import", table, path, "--encoding=absent"], "unknown encoding")


def test_json_accepts_numbers_that_are_not_finite(cluster, connection, write_file):
    text = '{"id":1,"v":NaN,"s":"\\"NaN"}\n{"id":2,"v":-Infinity}\n{"id":3}\n'
    table = import_new_table(cluster, write_file("rows.jsonl", text))
    assert read_column(connection, table, "v") == ("double precision", ["NaN", "-Infinity", None])
    assert read_column(connection, table, "s") == ("text", ['"NaN', None, None])


def test_an_absent_json_key_keeps_the_stored_value(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY, a int, b int, c int NOT NULL DEFAULT -1")
    generator, expected, lines = random.Random(1), {}, []
    for value in range(3000):
        row = {"id": generator.randrange(300)}
        row |= {name: generator.choice([None, value]) for name in "ab" if generator.random() < 0.4}
        row |= {"c": value} if generator.random() < 0.1 else {}
        expected.setdefault(row["id"], {"id": 0, "a": None, "b": None, "c": -1}).update(row)
        lines.append(json.dumps(row))
    cluster.run_command("import", table, write_file("rows.jsonl", "\n".join(lines)))
    assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == [
        tuple(expected[key].values()) for key in sorted(expected)
    ]


def test_timestamps_are_rounded_as_copy_rounds_them(cluster, connection, write_file, tmp_path):
    columns = "id int PRIMARY KEY, a timestamp(0), b timestamptz(3), c timestamp"
    table = create_table(connection, columns)
    times = [
        f"{year}-05-06 23:59:59.{fraction}"
        for year in (1960, 1999, 2031)
        for fraction in ("5", "7", "0005", "123456789", "9999996", "0000004")
    ]
    text = "id,a,b,c\n" + "".join(f"{key},{t},{t}Z,{t}\n" for key, t in enumerate(times))
    cluster.run_command("import", table, write_file("rows.csv", text))
    connection.execute(f"CREATE TEMPORARY TABLE copied ({columns})")
    with connection.cursor().copy("COPY copied FROM STDIN (FORMAT csv, HEADER)") as copy:
        copy.write(text)
    assert read_rows(connection, table) == read_rows(connection, "copied")

    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table({"id": [0], "c": pa.array([1501], pa.timestamp("ns"))}), path)
    cluster.run_command("import", table, path)
    assert read_column(connection, table, "c")[1][0] == "1970-01-01 00:00:00.000002"
    created_table = import_new_table(cluster, path)
    assert read_column(connection, created_table, "c") == (
        "text",
        ["1970-01-01 00:00:00.000001501"],
    )
    keyed_table = create_table(connection, "id timestamp(0) PRIMARY KEY")
    path = write_file("keys.csv", "id\n2024-01-01 00:00:00.2\n")
    assert_rejected(cluster, ["import", keyed_table, path], "line 2", "fractional digits")


def test_infinities_cross_to_and_from_duckdb(cluster, connection, tmp_path):
    path = tmp_path / "rows.parquet"
    duckdb.sql(
        "COPY (SELECT id, v::date AS d, v::timestamp AS t, v::timestamptz AS z "
        f"FROM (VALUES (1, 'infinity'), (2, '-infinity')) rows (id, v)) TO '{path}'"
    )
    table = import_new_table(cluster, path)
    expected = [(key, value, value, value) for key, value in ((1, "infinity"), (2, "-infinity"))]
    query = "SELECT id, d::text, t::text, z::text FROM {} ORDER BY id"
    assert connection.execute(query.format(table)).fetchall() == expected
    cluster.run_command("export", table, path)
    assert duckdb.sql(query.format(f"'{path}'")).fetchall() == expected


def test_dates_outside_the_sql_range_are_rejected(cluster, connection, write_file, tmp_path):
    table = create_table(connection, "id int PRIMARY KEY, d date, t timestamp")
    for text in ("id,d\n1,9999-01-01 BC\n", "id,d\n1,5874898-01-01\n", "id,t\n1,4715-01-01 BC\n"):
        assert_rejected(cluster, ["import", table, write_file("rows.csv", text)], "out of range")
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table({"id": [1], "t": pa.array([-(2**62)], pa.timestamp("us"))}), path)
    assert_rejected(cluster, ["import", table, path], "row 1", "out of range")


def test_nested_and_time_parquet_columns_are_text(cluster, connection, tmp_path):
    columns = {
        "id": [1, 2],
        "list": [[{"a": 'x"', "b": 1.5}, None], None],
        "map": pa.array([[("k", datetime.date(2024, 1, 2))], []], pa.map_(pa.utf8(), pa.date32())),
        "clock": [datetime.time(8, 15, 0, 500_000), None],
    }
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table(columns), path)
    table = import_new_table(cluster, path)
    assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == [
        (1, '[{"a":"x\\"","b":1.5},null]', '{"k":"2024-01-02"}', "08:15:00.500000"),
        (2, None, "{}", None),
    ]
    table = create_table(connection, "id int PRIMARY KEY, list jsonb, map json, clock time")
    cluster.run_command("import", table, path)
    assert read_column(connection, table, "clock")[1] == ["08:15:00.5", None]


def test_extreme_times_and_nested_extension_types_keep_their_text(cluster, connection, tmp_path):
    token = "d6223818-2474-49e8-9157-0085b55c108f"
    texts = {
        "TIME '24:00'": "24:00:00",
        "DATE '-infinity'": "-infinity",
        "TIMESTAMP '40000-01-02 03:04:05'": "40000-01-02 03:04:05",
        "{'until': DATE 'infinity'}": '{"until":"infinity"}',
        "[TIMESTAMPTZ '-infinity', NULL]": '["-infinity",null]',
        f"[UUID '{token}']": f'["{token}"]',
        f"MAP {{UUID '{token}': JSON '[1]'}}": f'{{"{token}":[1]}}',
    }
    table = create_table(connection, "id int PRIMARY KEY, value text")
    path = tmp_path / "rows.parquet"
    for index, expression in enumerate(texts):
        duckdb.sql(f"SELECT {index} AS id, {expression} AS value").write_parquet(str(path))
        cluster.run_command("import", table, path)
    assert read_column(connection, table, "value")[1] == list(texts.values())
    times = pa.array([2**63 - 2], pa.timestamp("ns", "+05:30"))
    pq.write_table(pa.table({"id": [0], "value": times}), path)
    cluster.run_command("import", table, path)
    assert read_column(connection, table, "value")[1][0] == "2262-04-12 05:17:16.854775806+0530"
    pq.write_table(pa.table({"id": [1], "value": pa.array([10**11], pa.time64("us"))}), path)
    assert_rejected(cluster, ["import", table, path], "out of range")


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        (pa.array([0.5], pa.float32()), [987654321.125], ("double precision", "987654321.125")),
        (pa.array([1], pa.int8()), [2**40], ("bigint", str(2**40))),
        ([0.5], [2**53 + 1], ("numeric", f"{2**53 + 1}.0")),
        ([decimal.Decimal("1.5")], [decimal.Decimal("100.125")], ("numeric", "100.125")),
        ([None], [7], ("bigint", "7")),
        ([1], ["007"], ("text", "007")),
    ],
)
def test_a_created_column_holds_the_values_of_every_file(
    cluster, connection, tmp_path, first, second, expected
):
    paths = [tmp_path / "first.parquet", tmp_path / "second.parquet"]
    for key, values in enumerate((first, second)):
        pq.write_table(pa.table({"id": [key], "v": values}), paths[key])
    type_name, values = read_column(connection, import_new_table(cluster, *paths), "v")
    assert (type_name, values[1]) == expected


def test_pandas_metadata_is_not_lost(cluster, connection, tmp_path):
    path = tmp_path / "rows.parquet"
    pd.DataFrame({"v": [1, 2]}, index=pd.RangeIndex(10, 30, 10, name="id")).to_parquet(path)
    table = import_new_table(cluster, path)
    assert read_rows(connection, table) == ["(1,10)", "(2,20)"]
    pd.DataFrame({"id": [1], "v": pd.period_range("2024-01", periods=1, freq="M")}).to_parquet(path)
    assert_rejected(cluster, ["import", table, path], '"v"', "periods")


@pytest.mark.parametrize(
    "options", [{}, {"use_dictionary": False, "column_encoding": {"note": "DELTA_BYTE_ARRAY"}}]
)
def test_a_long_repeated_parquet_value_takes_bounded_memory(cluster, connection, tmp_path, options):
    row_count, path = 8000, tmp_path / "rows.parquet"
    notes = pa.chunked_array([pa.array(["x" * 250_000] * 100)] * (row_count // 100))
    pq.write_table(pa.table({"id": range(row_count), "note": notes}), path, **options)
    assert path.stat().st_size < 1_000_000
    table = create_table(connection, "id int PRIMARY KEY")
    command = [BUILD_DIRECTORY / "bin" / "nyala", "import", "--dir", cluster.directory]
    # A child's peak starts at the size of its parent, so a small process starts the command.
    script = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True); "
        f"print(resource.getrusage({resource.RUSAGE_CHILDREN}).ru_maxrss)"
    )
    arguments = [sys.executable, "-c", script, *command, "--ignore-unknown-columns", table, path]
    peak_kib = int(subprocess.check_output(arguments).split()[-1])
    assert peak_kib * 1024 < row_count * 250_000 / 5
    assert len(read_rows(connection, table)) == row_count


def test_the_public_schema_may_be_named(cluster, connection, write_file, tmp_path):
    table, path = make_table_name(), write_file("rows.csv", "id\n1\n")
    cluster.run_command("import", "--create", "--key=id", f"public.{table}", path)
    cluster.run_command("import", f"public.{table}", path)
    cluster.run_command("export", f"public.{table}", path)
    cluster.run_command("backup", tmp_path / "backup", f"public.{table}")
    connection.execute(f"DROP TABLE {table}")
    cluster.run_command("restore", tmp_path / "backup", f"public.{table}")
    assert read_rows(connection, table) == ["(1)"]

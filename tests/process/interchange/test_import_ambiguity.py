"""Import refuses input with two readings, and keeps every part of a value."""

import datetime
import json
import os
import subprocess
from zoneinfo import ZoneInfo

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


def test_one_cell_does_not_rescale_its_column(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY, weight numeric(10, 3)")

    def write_weights(delimiter, weights):
        rows = [("id", "weight"), *enumerate(weights)]
        return write_file("rows.csv", "".join(f'{key}{delimiter}"{text}"\n' for key, text in rows))

    for delimiter, weights in [
        (",", ["1.250", "0,5", "0,25"]),
        (",", ["1,250", "0,5", "0,25"]),
        (",", ["1,250", "0.5"]),
        (";", ["1.250", "1.234,5", "0,5"]),
        (";", ["1.250", "2.250", "0.5"]),
        ("\t", ["1,250", "2,250", "0,5"]),
    ]:
        arguments = ["import", table, write_weights(delimiter, weights)]
        assert_rejected(cluster, arguments, "line 2", "--decimal-separator")
    for delimiter, separator in (";,", "\t.", ",."):
        weights = [text.replace(".", separator) for text in ("1.250", "0.5", "0.25")]
        cluster.run_command("import", table, write_weights(delimiter, weights))
        assert read_rows(connection, table) == ["(0,1.250)", "(1,0.500)", "(2,0.250)"]


def test_bytea_escapes_are_not_stored_literally(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY, payload bytea")
    for text in (r"\001", r"a\\b", r"a\b"):
        path = write_file("rows.csv", f"id,payload\n1,{text}\n")
        assert_rejected(cluster, ["import", table, path], "line 2", "backslash")
    cluster.run_command("import", table, write_file("rows.csv", "id,payload\n1,\\x5c01\n2,abc\n"))
    assert sorted(connection.execute(f"TABLE {table}")) == [(1, b"\\\1"), (2, b"abc")]


def test_one_cell_does_not_decide_the_date_order(cluster, connection, write_file):
    table = create_table(connection, "day date PRIMARY KEY")
    months = [f"{month:02}/01/{year}" for year in (2023, 2024) for month in range(1, 13)]
    path = write_file("months.csv", "\n".join(["day", *months, "13/01/2024"]))
    assert_rejected(cluster, ["import", table, path], "--date-order")
    for date_format in ("%d/%m/%Y", "%m/%d/%Y"):
        days = [datetime.date(2024, 1, day) for day in range(1, 16)]
        lines = ["day", *(day.strftime(date_format) for day in days)]
        cluster.run_command("import", table, write_file("days.csv", "\n".join(lines)))
        assert sorted(connection.execute(f"TABLE {table}")) == [(day,) for day in days]


@pytest.mark.parametrize("is_renamed", [True, False])
def test_a_file_that_changes_between_passes_is_rejected(
    cluster, connection, write_file, is_renamed
):
    table = create_table(connection, "id int PRIMARY KEY, quantity int, price int")
    path = write_file("feed.csv", "id,quantity,price\n1,10,500\n")
    os.utime(path, (0, 0))
    # The notes about this title fill the pipe, which blocks the command until they are read.
    titled_paths = [write_file("t" * 200 + ".csv", "Title\nid\n")] * 40
    command = [BUILD_DIRECTORY / "bin" / "nyala", "import", "--dir", cluster.directory, table]
    with subprocess.Popen(
        [*command, path, *titled_paths], stderr=subprocess.PIPE, bufsize=0, pipesize=4096
    ) as process:
        process.stderr.read(1)
        write_file("new.csv" if is_renamed else path.name, "id,price,quantity\n1,501,11\n").replace(
            path
        )
        assert b"modified, replaced or removed" in process.stderr.read()
    assert (process.returncode, read_rows(connection, table)) == (1, [])


@pytest.mark.parametrize("delimiter", ["\t", "|"])
def test_quotes_do_not_merge_complete_rows(cluster, connection, write_file, delimiter):
    table = create_table(connection, "id int PRIMARY KEY, note text")
    path = write_file("rows.txt", 'id,note\n1,"\n2,dry\n\n3,"\n'.replace(",", delimiter))
    query = f"SELECT * FROM {table} ORDER BY id"
    assert_rejected(cluster, ["import", table, path], "line 2", "--quoting")
    cluster.run_command("import", table, path, "--quoting=csv")
    assert connection.execute(query).fetchall() == [(1, f"\n2{delimiter}dry\n\n3{delimiter}")]
    cluster.run_command("import", table, path, "--quoting=none")
    assert connection.execute(query).fetchall() == [(1, '"'), (2, "dry"), (3, '"')]


def test_a_repeated_header_is_rejected_in_any_spelling(cluster, connection, write_file):
    table = create_table(connection, "code text PRIMARY KEY, home_city text")
    for header in ('"code","home_city"', "Code,Home City", "code, home_city"):
        path = write_file("rows.csv", f'code,home_city\nOSL,Oslo\n{header}\n"BER","Berlin"\n')
        assert_rejected(cluster, ["import", table, path], "line 3", "repeats the header")


@pytest.mark.parametrize("extension", ["csv", "tsv"])
def test_exported_rows_that_resemble_syntax_survive(cluster, connection, tmp_path, extension):
    columns = '"Order ID" text PRIMARY KEY, "Größe (cm)" text'
    source, target = (create_table(connection, columns) for _ in range(2))
    rows = [("Order ID", "Größe (cm)"), ("order_id", "größe (cm)"), ("A1", "a\nb\tc")]
    connection.cursor().executemany(f"INSERT INTO {source} VALUES (%s, %s)", rows)
    cluster.run_command("export", source, tmp_path / f"rows.{extension}")
    cluster.run_command("import", target, tmp_path / f"rows.{extension}")
    assert read_rows(connection, target) == read_rows(connection, source)


@pytest.mark.parametrize("extension", ["csv", "tsv"])
def test_an_exported_row_may_equal_a_quoted_header(cluster, connection, tmp_path, extension):
    source, target = (create_table(connection, '"last, first" text PRIMARY KEY') for _ in range(2))
    connection.execute(f"INSERT INTO {source} VALUES ('last, first'), ('Doe, Jane')")
    path = tmp_path / f"rows.{extension}"
    cluster.run_command("export", source, path)
    assert_rejected(cluster, ["import", target, path], "pass --repeated-header data")
    cluster.run_command("import", target, path, "--repeated-header", "data")
    assert read_rows(connection, target) == read_rows(connection, source)


def test_an_exported_value_that_resembles_two_rows_survives(cluster, connection, tmp_path):
    source, target = (create_table(connection, "id real PRIMARY KEY, error text") for _ in range(2))
    connection.execute(f"INSERT INTO {source} VALUES (1, NULL), (1.234, E'failed\\n\\tat main')")
    cluster.run_command("export", source, tmp_path / "rows.tsv")
    cluster.run_command("import", target, tmp_path / "rows.tsv")
    assert read_rows(connection, target) == read_rows(connection, source)


def test_int96_timestamps_keep_their_nanoseconds_and_range(cluster, connection, tmp_path):
    table, path = create_table(connection, "id timestamp PRIMARY KEY"), tmp_path / "rows.parquet"
    precise_times = pa.array([1000, 1100], pa.timestamp("ns"))
    distant_times = [datetime.datetime(1, 1, 1), datetime.datetime(9999, 12, 31)]

    def write_columns(**columns):
        pq.write_table(pa.table(columns), path, use_deprecated_int96_timestamps=True)

    write_columns(id=precise_times)
    assert_rejected(cluster, ["import", table, path], "row 2", "fraction of a microsecond")
    created_table = make_table_name()
    cluster.run_command("import", "--create", "--key=id", created_table, path)
    assert len(read_rows(connection, created_table)) == 2
    write_columns(id=precise_times, end_time=distant_times)
    assert_rejected(cluster, ["import", table, path], '"end_time" has a time outside')
    write_columns(id=distant_times)
    cluster.run_command("import", table, path)
    assert read_rows(connection, table) == [f'("{time}")' for time in distant_times]


def test_offsets_that_sql_reads_otherwise_are_rejected(cluster, connection, write_file):
    table = create_table(connection, "id timestamptz PRIMARY KEY")
    causes = {
        "2024-03-04 14:00-18:00": "16 hours",
        "2024-03-04 10:00 UTC+3": "zone name",
        "2024-03-04 10:00:00 GMT+01:00": "zone name",
        "0000-01-01 00:00:00Z": "year 0",
    }
    for text, cause in causes.items():
        assert_rejected(cluster, ["import", table, write_file("rows.csv", f"id\n{text}\n")], cause)
    texts, table = (*causes, "2024-03-04 08:00-12:00"), make_table_name()
    path = write_file("rows.csv", "a,b,c,d,e\n" + ",".join(texts))
    cluster.run_command("import", "--create", "--key=a", table, path)
    assert connection.execute(f"TABLE {table}").fetchall() == [texts]


def test_time_zones_are_those_of_sql(cluster, connection, write_file, tmp_path, monkeypatch):
    table = create_table(connection, "id int PRIMARY KEY, value timestamptz")
    path = write_file("rows.csv", "id,value\n1,2027-01-15 12:00:00\n")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    for zone in ("America/Vancouver", "Africa/Casablanca"):
        cluster.run_command("import", table, path, "--time-zone", zone)
        query = f"SELECT (value AT TIME ZONE %s)::text FROM {table}"
        assert connection.execute(query, [zone]).fetchall() == [("2027-01-15 12:00:00",)]


@pytest.mark.parametrize(("zone", "year"), [("Africa/Monrovia", 1969), ("Europe/Riga", 2045)])
def test_parquet_values_survive_a_change_of_type(cluster, connection, tmp_path, zone, year):
    table = create_table(connection, "id text PRIMARY KEY, moment timestamp, day date")
    time, path = datetime.datetime(year, 7, 1, tzinfo=ZoneInfo(zone)), tmp_path / "rows.parquet"
    moment = time.replace(microsecond=25)
    pq.write_table(pa.table({"id": [4915112345678.0], "moment": [moment], "day": [time]}), path)
    cluster.run_command("import", table, path, "--time-zone", zone)
    expected_row = ("4915112345678", moment.replace(tzinfo=None), time.date())
    assert connection.execute(f"TABLE {table}").fetchall() == [expected_row]


def test_json_values_keep_their_json_type(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY, a jsonb, b json")
    values = ["123", 123, "true", True, "null", None, 'é"\n', "", '{"a": 1}', {"a": "1"}]
    lines = [json.dumps({"id": key, "a": value, "b": value}) for key, value in enumerate(values)]
    cluster.run_command("import", table, write_file("rows.jsonl", "\n".join(lines)))
    rows = connection.execute(f"SELECT a, b FROM {table} ORDER BY id").fetchall()
    assert rows == [(value, value) for value in values]


def test_the_last_character_is_decoded(cluster, connection, tmp_path):
    table, path = create_table(connection, "id int PRIMARY KEY, city text"), tmp_path / "rows.csv"
    for encoding, city in [("windows-1255", "\u05d7\u05d9\u05e4\u05d4"), ("windows-1258", "Hanoi")]:
        path.write_text(f"id,city\n1,{city}", encoding=encoding)
        cluster.run_command("import", "--encoding", encoding, table, path)
        assert read_rows(connection, table) == [f"(1,{city})"]


@pytest.mark.parametrize(("month_count", "outlier_count"), [(2, 1), (11, 1), (11, 2)])
def test_outliers_do_not_decide_the_order_of_few_dates(
    cluster, connection, write_file, month_count, outlier_count
):
    table = create_table(connection, "day date PRIMARY KEY")
    first_fields = [*range(2, 2 + month_count), *range(13, 13 + outlier_count)]
    lines = ["day", *(f"{field:02}/01/2024" for field in first_fields)]
    path = write_file("rows.csv", "\n".join(lines))
    assert_rejected(cluster, ["import", table, path], "--date-order")


def test_a_quoted_header_among_quoted_values_is_rejected(cluster, connection, write_file):
    table = create_table(connection, "name text PRIMARY KEY, city text")
    path = write_file("rows.csv", 'name,city\n"Ada","Oslo"\n"name","city"\n"Bo","Rome"\n')
    assert_rejected(cluster, ["import", table, path], "line 3", "repeats the header")


@pytest.mark.parametrize(
    ("type_name", "exact_text", "inexact_text"),
    [
        ("numeric(40, 2)", "1.0100", "1.005"),
        ("numeric(5, -2)", "1e2", "149"),
        ("numeric(2, 4)", "0.0012", "0.00125"),
        ("numeric(8, 2)[]", "[0:2]={1.50,NULL,NaN}", "{{0},{1005e-3}}"),
        ("numeric(8, 0)[]", "[1, 0.0]", "[1, 1.5]"),
    ],
)
def test_no_numeric_is_rounded(
    cluster, connection, write_file, type_name, exact_text, inexact_text
):
    table = create_table(connection, f"id int PRIMARY KEY, value {type_name}")
    path = write_file("rows.csv", f'id,value\n1,"{inexact_text}"\n')
    assert_rejected(cluster, ["import", table, path], "line 2", "has more")
    cluster.run_command("import", table, write_file("rows.csv", f'id,value\n1,"{exact_text}"\n'))
    assert len(read_rows(connection, table)) == 1


def test_create_rejects_duplicate_keys_for_an_existing_table(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY")
    path = write_file("rows.csv", "id\n1\n1\n")
    assert_rejected(cluster, ["import", "--create", table, path], "duplicate key")

"""`nyala import` and `nyala export`."""

import datetime
import decimal
import gzip
import os
import random
import re
import subprocess
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from cluster_control import BUILD_DIRECTORY
from process.interchange.table_helpers import (
    ALL_TYPES_COLUMNS,
    assert_rejected,
    create_extreme_table,
    create_table,
    make_table_name,
    read_rows,
)

ORDER_COLUMNS = "id int PRIMARY KEY, customer text, price numeric(8,2), order_date date, paid bool"
CLEAN_CSV = (
    "id,customer,price,order_date,paid\n"
    "1,Zoë,1234.50,2024-02-01,true\n"
    "2,Bo,-0.25,2024-12-31,false\n"
)
CLEAN_ROWS = ["(1,Zoë,1234.50,2024-02-01,t)", "(2,Bo,-0.25,2024-12-31,f)"]
EQUIVALENT_FILES = {
    "clean.csv": CLEAN_CSV,
    "bom_crlf.csv": "\ufeff" + CLEAN_CSV.replace("\n", "\r\n"),
    "cr.csv": CLEAN_CSV.replace("\n", "\r"),
    "no_final_newline.csv": CLEAN_CSV.strip(),
    "tab.tsv": CLEAN_CSV.replace(",", "\t"),
    "padded.csv": CLEAN_CSV.replace(",", ", "),
    "padded_and_quoted.csv": re.sub(r"[^,\n]+", r'"\g<0>"', CLEAN_CSV).replace(",", ", "),
    "trailing_delimiter.csv": CLEAN_CSV.replace("\n", ",\n"),
    "title_and_empty_rows.csv": "Orders, 2024\n\n" + CLEAN_CSV.replace("\n", "\n\n,,,,\n  \n"),
    "german.csv": (
        "ID;Paid ;Order Date;Customer;PRICE\n"
        "1;yes;01.02.2024;Zoë;1.234,5\n2;no;31.12.2024;Bo;-0,25\n"
    ),
    "american.csv": (
        'id,customer,price,order_date,paid\n"1","Zoë","1,234.50","2/1/2024","TRUE"\n'
        "2.0,Bo,(0.25),12/31/2024 12:00 AM,0\n"
    ),
    "month_names.csv": CLEAN_CSV.replace("2024-02-01", "01-Feb-2024").replace(
        "2024-12-31", '"December 31, 2024"'
    ),
    "lines.jsonl": (
        '{"id": 1, "customer": "Zo\\u00eb", "price": 1234.5, "order_date": "2024-02-01", '
        '"paid": true}\n\n{"paid": "no", "id": "2", "customer": "Bo", "price": -25e-2, '
        '"order_date": "2024-12-31"}'
    ),
}


@pytest.fixture(scope="module")
def empty_table(cluster):
    """A table that only refused imports use."""
    with cluster.open_connection() as connection:
        return create_table(connection, ALL_TYPES_COLUMNS)


@pytest.mark.parametrize("name", EQUIVALENT_FILES)
def test_equivalent_files_give_the_same_rows(cluster, connection, write_file, name):
    table = create_table(connection, ORDER_COLUMNS)
    cluster.run_command("import", table, write_file(name, EQUIVALENT_FILES[name]))
    assert read_rows(connection, table) == CLEAN_ROWS


@pytest.mark.parametrize(
    ("text", "expected_fragments"),
    [
        ("id,medium\n1,2\n2,abc\n", ['line 3, column "medium", value "abc"']),
        ('id,note,small\n1,"a\r\nb",2\n\n \n2,c,40000\n', ["line 6", "out of range for smallint"]),
        ("id,price\n1,1.005\n", ['"1.005"', "more decimal places"]),
        ("id,medium\n1,1.5\n", ["more decimal places"]),
        ("id,medium\n1,1.000\n", ["--decimal-separator"]),
        ("id\n1.23457E+11\n", ["exponent"]),
        ("id,single\n1,1e39\n", ["out of range for real"]),
        ("id;wide\n1;1.234\n", ["line 2", '"1.234"', "--decimal-separator"]),
        ('id,wide\n1,"1,234"\n', ["line 2", '"1,234"', "--decimal-separator"]),
        ("id,day\n1,01/02/2024\n", ["line 2", '"01/02/2024"', "--date-order"]),
        ("id,day\n1,2023-02-29\n", ["no day 29 of month 2"]),
        ("id,day\n1,01/02/24\n", ["four-digit year"]),
        ("id,day\n1,2024-01-01 10:00\n", ["no time of day"]),
        ("id,moment\n1,2024-01-01 10:00+02\n", ["--time-zone"]),
        ("id,medium\n1,N/A\n", ["--null 'N/A'"]),
        ("id,code\n1,abcd\n", ['column "code"']),
        ("id,note\n1,caf\udce9\n", ["line 2", "UTF-8"]),
        ("id,note\n,x\n", ["line 2", "must not be NULL"]),
        ("id,note\n1,a\n2,b,c\n", ["line 3", "3 fields"]),
        ('id,note\n1,a\n2,"b\n3,c\n', ["line 3", "quote is not closed"]),
        ("id,colour\n1,red\n", ['"colour"', "--ignore-unknown-columns"]),
        ("id,note,NOTE\n1,a,b\n", ["twice"]),
        (",id\n0,1\n", ["line 2", "no name"]),
        ("1,a\n2,b\n", ["header"]),
        ("", ["header"]),
        ('{"id": 1}\n{"id": 2,}\n', ["line 2", "JSON"]),
        ('{"id": 1}\n[1]\n', ["line 2", "one JSON object per line"]),
        ('{"id": 1, "id": 2}\n', ["line 1", "twice"]),
        ('{"id": 1}\n\n{"id": 2, "price": 0.001}\n', ['line 3, column "price", value "0.001"']),
    ],
)
def test_bad_input_is_located_and_nothing_is_imported(
    cluster, connection, write_file, empty_table, text, expected_fragments
):
    valid_file = write_file("valid.csv", "id\n7\n")
    bad_file = write_file("bad.jsonl" if text.startswith("{") else "bad.csv", text)
    arguments = ["import", empty_table, valid_file, bad_file]
    assert_rejected(cluster, arguments, str(bad_file), "Nothing was imported", *expected_fragments)
    assert read_rows(connection, empty_table) == []


@pytest.mark.parametrize(
    ("column", "values", "expected_fragment"),
    [
        ("price", [0.1, 0.125], "more decimal places"),
        ("medium", [1.0, 1.5], "1.5"),
        ("single", [0.1, 1e300], "out of range"),
        ("day", [None, 19000], "expected a date"),
        ("flag", [1, 2], "expected true"),
        ("moment", pa.array([0, 2**62], pa.timestamp("ms")), "out of range"),
    ],
)
def test_parquet_values_are_not_rounded_or_reinterpreted(
    cluster, tmp_path, empty_table, column, values, expected_fragment
):
    pq.write_table(pa.table({"id": [1, 2], column: values}), tmp_path / "bad.parquet")
    arguments = ["import", empty_table, tmp_path / "bad.parquet"]
    assert_rejected(cluster, arguments, f'row 2, column "{column}"', expected_fragment)


def test_parquet_values_convert_to_other_types(cluster, connection, tmp_path):
    table = create_table(connection, "id int PRIMARY KEY, price numeric(4,2), token text, day date")
    columns = {
        "id": [1.0],
        "price": [0.1],
        "token": pa.array([uuid.UUID(int=5).bytes], pa.uuid()),
        "day": pa.array(["2024-01-02"]).dictionary_encode(),
    }
    pq.write_table(pa.table(columns), tmp_path / "rows.parquet")
    cluster.run_command("import", table, tmp_path / "rows.parquet")
    assert read_rows(connection, table) == [f"(1,0.10,{uuid.UUID(int=5)},2024-01-02)"]


def test_options_resolve_ambiguous_values(cluster, connection, write_file):
    table = create_table(
        connection, "id int PRIMARY KEY, amount int, day date, local timestamp, utc timestamptz"
    )
    path = write_file(
        "export.dat",
        "id~amount~day~local~utc~extra\n"
        "1~1.234~01/02/2024~2024-07-01T10:00Z~2024-07-01 10:00~x\n2~NA~NA~NA~NA~y\n",
    )
    options = (
        "--format=csv --delimiter=~ --decimal-separator=comma --date-order=mdy --null=NA "
        "--time-zone=Europe/Berlin --ignore-unknown-columns"
    )
    cluster.run_command("import", table, path, *options.split())
    assert read_rows(connection, table) == [
        '(1,1234,2024-01-02,"2024-07-01 12:00:00","2024-07-01 08:00:00+00")',
        "(2,,,,)",
    ]


def test_last_row_of_a_key_wins_across_blocks_and_files(cluster, connection, tmp_path):
    table = create_table(connection, "id int PRIMARY KEY, version int, note text DEFAULT 'new'")
    connection.execute(f"INSERT INTO {table} VALUES (0, -1, 'kept')")
    rows = "".join(f"{version % 1000},{version}\r\n" for version in range(400_000))
    (tmp_path / "first.csv.gz").write_bytes(gzip.compress(f"id,version\r\n{rows}".encode(), 1))
    pq.write_table(pa.table({"ID": [5, 5], "version": [1, 2]}), tmp_path / "second.parquet")
    result = cluster.run_command(
        "import", table, tmp_path / "first.csv.gz", tmp_path / "second.parquet"
    )
    assert "Imported 400002 rows" in result.stdout
    expected = [(key, 399_000 + key, "new") for key in range(1000)]
    expected[0], expected[5] = (0, 399_000, "kept"), (5, 2, "new")
    assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == expected


def test_line_number_is_exact_after_many_blocks(cluster, connection, write_file, empty_table):
    rows = "".join(f'{key},"two\r\nlines"\r\n\r\n' for key in range(200_000))
    path = write_file("long.csv", f"id,note\r\n{rows}x,y\r\n")
    assert_rejected(cluster, ["import", empty_table, path], 'line 600002, column "id"')
    assert read_rows(connection, empty_table) == []


def test_row_outside_every_range_is_found_before_writing(cluster, connection, write_file):
    table = create_table(
        connection, "id int, day date, PRIMARY KEY (id, day)", "PARTITION BY RANGE (day)"
    )
    connection.execute(f"SELECT nyala.add_range_partition('{table}', '2024-01-01', '2024-02-01')")
    path = write_file("days.csv", "id,day\n1,2024-01-31\n2,2024-02-01\n")
    assert_rejected(cluster, ["import", table, path], 'line 3, column "day"', "range partition")
    assert read_rows(connection, table) == []


def test_missing_required_column_is_rejected(cluster, connection, write_file):
    table = create_table(connection, "id int PRIMARY KEY, name text NOT NULL")
    assert_rejected(cluster, ["import", table, write_file("ids.csv", "id\n1\n")], '"name"')


def test_create_infers_types_that_lose_nothing(cluster, connection, write_file):
    table = make_table_name()
    path = write_file(
        "new.csv",
        "Shop ID,Zip,Ratio,Huge,Exact,Open,Day,At,Stamp,Empty\n"
        "1,01234,0.1,99999999999999999999,0.123456789012345678,TRUE,2024-01-02,2024-01-02,"
        "2024-01-02 03:04Z,\n"
        "2,99999,2,1,1,false,2024-01-03,2024-01-02 03:04,2024-01-02 03:04+01,\n",
    )
    assert_rejected(cluster, ["import", table, path], "--create")
    result = cluster.run_command("import", "--create", "--key", "shop id,ZIP", table, path)
    assert (
        "(shop_id bigint, zip text, ratio double precision, huge numeric(38,0), "
        "exact numeric(38,18), open boolean, day date, at timestamp, stamp timestamptz, empty text)"
    ) in result.stdout
    assert connection.execute(
        f"SELECT zip, exact, day FROM {table} WHERE shop_id = 1"
    ).fetchall() == [("01234", decimal.Decimal("0.123456789012345678"), datetime.date(2024, 1, 2))]


def test_create_names_the_value_that_makes_a_column_text(cluster, write_file):
    path = write_file("rows.csv", "id,price,name\n1,2.5,a\n2,n/a,b\n3,4,5\nTotal,6.5,\n")
    notes = cluster.run_command("import", "--create", "--key=id", make_table_name(), path).stderr
    assert re.findall(
        r'column "(\w+)" is text because of the value "(.*)" in .*line (\d)', notes
    ) == [
        ("id", "Total", "5"),
        ("price", "n/a", "3"),
    ]


def test_json_keeps_strings_nested_values_and_absent_keys(cluster, connection, write_file):
    table = make_table_name()
    path = write_file(
        "new.jsonl", '{"id": 1, "zip": "12"}\n{"id": 2, "tags": [{"a": null, "b": [1.50]}, "[", 2]}'
    )
    cluster.run_command("import", "--create", "--key", "id", table, path)
    assert connection.execute(f"SELECT * FROM {table} ORDER BY id").fetchall() == [
        (1, "12", None),
        (2, None, '[{"a":null,"b":[1.50]},"[",2]'),
    ]


def test_rejected_import_creates_no_table(cluster, connection, write_file):
    table = make_table_name()
    path = write_file("new.csv", "id,day\n1,01/02/2024\n")
    assert_rejected(cluster, ["import", "--create", "--key", "id", table, path], "--date-order")
    assert connection.execute("SELECT to_regclass(%s)", [table]).fetchone() == (None,)


@pytest.mark.parametrize("extension", ["csv", "tsv", "parquet"])
def test_export_then_import_is_lossless(cluster, connection, tmp_path, extension):
    source, target = create_extreme_table(connection), create_table(connection, ALL_TYPES_COLUMNS)
    path = tmp_path / f"rows.{extension}"
    cluster.run_command("export", target, path)
    cluster.run_command("import", target, path)
    assert "Exported 6 rows" in cluster.run_command("export", source, path).stdout
    cluster.run_command("import", target, path)
    assert read_rows(connection, target) == read_rows(connection, source)
    assert list(tmp_path.iterdir()) == [path]


def test_postgresql_reads_exported_csv(cluster, connection, tmp_path):
    source = create_extreme_table(connection)
    cluster.run_command("export", source, tmp_path / "rows.csv")
    connection.execute(f"CREATE TEMPORARY TABLE loaded ({ALL_TYPES_COLUMNS})")
    with connection.cursor().copy("COPY loaded FROM STDIN (FORMAT csv, HEADER match)") as copy:
        copy.write((tmp_path / "rows.csv").read_bytes())
    assert read_rows(connection, "loaded") == read_rows(connection, source)


def test_progress_bar_is_drawn_only_on_a_terminal(cluster, connection, write_file):
    arguments = ["import", create_table(connection, ORDER_COLUMNS), write_file("a.csv", CLEAN_CSV)]
    assert cluster.run_command(*arguments).stderr == ""
    reader, terminal = os.openpty()
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    subprocess.run(command, stderr=terminal, check=True)
    os.close(terminal)
    with open(reader, "rb", buffering=0) as output:
        assert b"#] 100% Checking" in output.read(4096)


def test_export_replaces_only_regular_files(cluster, tmp_path, empty_table):
    (tmp_path / "rows.csv").mkdir()
    assert_rejected(cluster, ["export", empty_table, tmp_path / "rows.csv"], "not a regular file")


@pytest.mark.parametrize("name", ["american.csv", "lines.jsonl", "orders.parquet"])
def test_damaged_files_never_crash(cluster, connection, write_file, tmp_path, name):
    table = create_table(connection, ORDER_COLUMNS)
    path = tmp_path / name
    if name in EQUIVALENT_FILES:
        write_file(name, EQUIVALENT_FILES[name])
    else:
        cluster.run_command("import", table, write_file("clean.csv", CLEAN_CSV))
        cluster.run_command("export", table, path)
    original, generator = path.read_bytes(), random.Random(1)
    for _ in range(25):
        damaged = bytearray(original)
        for _ in range(generator.randint(1, 3)):
            damaged[generator.randrange(len(damaged))] = generator.choice(b'\0\xff\x7f",\n\r{[9e-:')
        path.write_bytes(damaged)
        assert cluster.run_command("import", table, path, check=False).returncode in (0, 1)

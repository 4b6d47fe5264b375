"""Native writes store what PostgreSQL would store, or are refused."""

import datetime
import decimal
import random

import duckdb
import nyala
import pandas as pd
import polars as pl
import psycopg
import pyarrow as pa
import pytest
from process.interchange.table_helpers import create_table, make_table_name, read_rows

JSON_TEXTS = [
    ' {"bb":1, "a":[1.50,-0,-0.0,1e3,1.5E-3,0e5,true,null], "bb":{}, "é":"\\/\\u0001\\n"} ',
    '"\\ud83d\\ude00\\u00e9\\u20ac"',
    "[1e999, 12345678901234567890123]",
]
VALID_TEXTS = {
    "json": [*JSON_TEXTS, '"\\u0000"', '"\\ud83d"'],
    "jsonb": JSON_TEXTS,
    "char(2)": ["a", "", "äö  "],
    "time": ["8:05", "24:00:00", "12:30 AM", "01:02:03.1234567", "01:02:03.500"],
    "time(0)": ["23:59:59.5"],
    "timetz(2)": ["01:02:03.456+0530", "1:02 pm -03", "01:02:03Z", "01:02:03-00:00:07"],
    "inet": ["10.0.0.1/32", "10.0.0.1/8", "2001:DB8:0:0:1:0:0:1/64", "::ffff:1.2.3.4", "::1:2"],
    "cidr": ["10.1.0.0/16", "10.1.2.3", "1:0:2:3:4:5:6:7", "::/0"],
    "macaddr": ["08-00-2B-01-02-03", "0800.2b01.0203", "08002b010203"],
}


def open_new_table(cluster, connection, columns):
    name = create_table(connection, f"id int PRIMARY KEY, {columns}")
    return nyala.connect(cluster.directory, ignore_sql_rules=True).open_table(name), name


def mutate_text(text, generator):
    index = generator.randrange(len(text) + 1)
    insertion = generator.choice(["", *'0169 :.,/-+e"\\{}[]', "\\u"])
    return text[:index] + insertion + text[index + generator.randrange(2) :]


@pytest.mark.parametrize("type_name", VALID_TEXTS)
def test_stored_text_is_what_postgresql_prints(cluster, connection, type_name):
    table, _ = open_new_table(cluster, connection, f"value {type_name}")
    connection.execute(f"CREATE TEMPORARY TABLE reference (value {type_name})")
    query = "INSERT INTO reference VALUES (%s) RETURNING format('%%s', value)"
    generator, valid_texts = random.Random(1), VALID_TEXTS[type_name]
    mutations = [mutate_text(generator.choice(valid_texts), generator) for _ in range(150)]
    for text in valid_texts + mutations:
        try:
            expected = connection.execute(query, [text], prepare=False).fetchone()[0]
        except psycopg.DataError:
            expected = None
        try:
            table.upsert([{"id": 1, "value": text}])
        except nyala.Error:
            assert text not in valid_texts
            assert expected is None or "json" not in type_name, text
        else:
            assert table.get_rows([{"id": 1}])["value"].to_pylist() == [expected], text


@pytest.mark.parametrize(
    ("type_name", "values"),
    [
        ("date", pa.array([-2_440_589], pa.date32())),
        ("date", pa.array([2_145_042_906], pa.date32())),
        ("timestamp", [-(2**62)]),
        ("timestamptz", pa.array([2**62], pa.timestamp("s", "UTC"))),
        ("timestamp", pd.period_range("2024-01", periods=1, freq="M")),
        ("bigint", pd.Series(pd.period_range("2024-01", periods=1, freq="D"))),
        ("bigint", [datetime.timedelta(days=1)]),
        ("int", [datetime.date(2024, 1, 1)]),
        ("numeric(10, 2)", [str(2**128 + 5)]),
        ("numeric(10, 2)", [decimal.Decimal(2**128 + 5)]),
        ("numeric(38, 30)", [2**62]),
        ("numeric(10, 2)", [""]),
        ("int", [decimal.Decimal(2**128 + 5)]),
        ("time", [datetime.time(1, tzinfo=datetime.UTC)]),
        ("jsonb", ["[" * 100_000]),
        ("jsonb", ["[" + "1e131000," * 1000 + "1]"]),
    ],
)
def test_a_value_that_would_change_is_rejected(cluster, connection, type_name, values):
    table, name = open_new_table(cluster, connection, f"value {type_name}")
    with pytest.raises(nyala.Error, match='"value"'):
        table.upsert({"id": [1], "value": values})
    assert read_rows(connection, name) == []


def make_records(columns):
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]


@pytest.mark.parametrize("convert_rows", [dict, pd.DataFrame, make_records])
def test_a_date_does_not_truncate_the_datetimes_after_it(cluster, connection, convert_rows):
    table, name = open_new_table(cluster, connection, "value timestamp")
    values = [datetime.date(2024, 1, 1), datetime.datetime(2024, 1, 2, 3, 4), None]
    table.insert(convert_rows({"id": [1, 2, 3], "value": values}))
    assert read_rows(connection, name) == [
        '(1,"2024-01-01 00:00:00")',
        '(2,"2024-01-02 03:04:00")',
        "(3,)",
    ]
    assert table.scan(filters=[("value", "in", values[:2])]).read_all().num_rows == 2


def test_a_named_range_index_is_a_column(cluster, connection):
    table, name = open_new_table(cluster, connection, "value int")
    table.insert(pd.DataFrame({"id": [1, 2]}, index=pd.RangeIndex(10, 30, 10, name="value")))
    assert read_rows(connection, name) == ["(1,10)", "(2,20)"]


def test_names_that_sql_cannot_use_are_rejected(cluster):
    client, name = nyala.connect(cluster.directory), make_table_name()
    with pytest.raises(nyala.Error, match="system column"):
        client.create_table(name, pa.schema({"ctid": pa.int32()}), "ctid")
    client.create_table(f"public.{name}", pa.schema({"id": pa.int32()}), "id")
    assert name in client.list_tables()
    assert client.open_table(f"public.{name}").primary_key == ["id"]


@pytest.mark.parametrize(
    "count_rows",
    [
        lambda reader: reader.read_all().num_rows,
        lambda reader: sum(batch.num_rows for batch in reader),
        lambda reader: len(reader.read_pandas()),
        lambda reader: len(pl.DataFrame(reader)),
        lambda reader: pa.table(reader).num_rows,
        lambda reader: duckdb.sql("SELECT count(*) FROM reader").fetchall()[0][0],
    ],
)
def test_a_scan_cannot_be_read_twice(cluster, connection, count_rows):
    table, _ = open_new_table(cluster, connection, "value int")
    table.insert({"id": range(1000)})
    reader = table.scan()
    assert count_rows(reader) == 1000
    with pytest.raises(Exception, match="already read"):
        count_rows(reader)


def test_a_failed_scan_keeps_failing(cluster, connection):
    table, name = open_new_table(cluster, connection, "value text")
    table.insert({"id": range(400), "value": [random.randbytes(100_000).hex() for _ in range(400)]})
    reader = table.scan()
    connection.execute(f"DROP TABLE {name}")
    for _ in range(2):
        with pytest.raises(nyala.Error):
            reader.read_all()

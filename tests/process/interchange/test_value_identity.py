"""Every interface stores, finds and orders a value as PostgreSQL does."""

import csv
import datetime

import nyala
import pandas as pd
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from process.interchange.table_helpers import create_table, make_table_name, read_rows

# For each type: a text, another spelling of it, a greater value, and whether it can be a guard.
VALUES = {
    "boolean": ("f", "no", "true", True),
    "bigint": ("9", "09", "10", True),
    "float8": ("9.5", "95e-1", "10", True),
    "numeric(8,2)": ("9.5", "9.50", "10", True),
    "text": ("a", "a", "b", True),
    "varchar(3)": ("a", "a", "a ", True),
    "bytea": ("a", "a", "b", True),
    "uuid": ("ab" * 16, "AB" * 16, "ac" * 16, True),
    "date": ("2024-01-09", "2024-01-09", "2024-01-10", True),
    "timestamptz": ("2024-01-09 10:00+02", "2024-01-09 08:00Z", "2024-01-09 09:00Z", True),
    "char(5)": ("ab", "ab  ", "abc", True),
    "time": ("9:00", "09:00:00.0", "10:00", True),
    "macaddr": ("0800.2B01.0203", "08:00:2b:01:02:03", "08-00-2c-01-02-03", True),
    "bpchar": ("ab", "ab  ", "abc", False),
    "numeric": ("9.5", "9.50", "10", False),
    "interval": ("1 day", "24:00:00", "25 hours", False),
    "timetz": ("10:00+02", "10:00:00+0200", "09:00+00", False),
    "inet": ("10.0.0.9", "10.0.0.9/32", "10.0.0.10", False),
    "cidr": ("10.0.0.9", "10.0.0.9/32", "10.0.0.10", False),
    "jsonb": ('{"a":false}', '{ "a": false }', '{"a": true}', False),
}
KEY_TYPES = list(VALUES)[: list(VALUES).index("char(5)") + 1]


def convert_for_python(connection, type_name, text):
    """Python takes the types that are stored as text as such, and the others as objects."""
    if type_name not in KEY_TYPES[:-1]:
        return text
    return connection.execute(f"SELECT '{text}'::{type_name}").fetchone()[0]


@pytest.mark.parametrize("type_name", VALUES)
def test_each_interface_finds_the_value_of_each_other(cluster, connection, tmp_path, type_name):
    text, other_spelling, *_ = VALUES[type_name]
    domain = make_table_name()
    connection.execute(f"CREATE DOMAIN {domain} AS {type_name}")
    key = "id, value" if type_name in KEY_TYPES else "id"
    name = create_table(connection, f"id int, value {domain}, PRIMARY KEY ({key})")
    table = nyala.connect(cluster.directory).open_table(name)
    connection.execute(f"INSERT INTO {name} VALUES (1, '{text}')")
    with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
        copy.write_row([2, text])
    table.insert({"id": [3], "value": [convert_for_python(connection, type_name, text)]})
    with open(tmp_path / "rows.csv", "w") as file:
        csv.writer(file).writerows([["id", "value"], [4, text]])
    cluster.run_command("import", name, tmp_path / "rows.csv")

    expected_ids = [1, 2, 3, 4]
    query = f"SELECT id FROM {name} WHERE value = '{other_spelling}' ORDER BY id"
    assert [row[0] for row in connection.execute(query)] == expected_ids
    operand = convert_for_python(connection, type_name, other_spelling)
    filtered = table.scan("id", [("value", "==", operand)]).read_all()
    assert sorted(filtered["id"].to_pylist()) == expected_ids
    if type_name in KEY_TYPES:
        keys = {"id": expected_ids, "value": [operand] * 4}
        assert table.get_rows(keys).num_rows == 4
        table.delete(keys)
        assert read_rows(connection, name) == []


@pytest.mark.parametrize("type_name", VALUES)
def test_a_guard_keeps_the_greater_value_or_is_rejected(cluster, connection, type_name):
    lower, _, higher, can_guard = VALUES[type_name]
    name = create_table(connection, f"id int PRIMARY KEY, value {type_name}")
    table = nyala.connect(cluster.directory).open_table(name)
    values = [convert_for_python(connection, type_name, text) for text in (lower, higher)]
    if not can_guard:
        with pytest.raises(nyala.Error, match="cannot be a guard"):
            table.upsert({"id": [1, 2], "value": values}, guard="value")
        return
    for row_values in values, values[::-1]:
        table.upsert({"id": [1, 2], "value": row_values}, guard="value")
    query = f"SELECT count(*) FROM {name} WHERE value = '{higher}'"
    assert connection.execute(query).fetchone() == (2,)


def test_a_char_guard_rejects_a_value_that_sorts_before_the_padding(cluster, connection):
    name = create_table(connection, "id int PRIMARY KEY, value char(3)")
    table = nyala.connect(cluster.directory).open_table(name)
    table.upsert({"id": [1], "value": ["a"]}, guard="value")
    with pytest.raises(nyala.Error, match="control character"):
        table.upsert({"id": [1], "value": ["a\tb"]}, guard="value")
    assert connection.execute(f"SELECT value FROM {name}").fetchall() == [("a  ",)]


@pytest.mark.parametrize("uses_transaction", [False, True])
def test_a_char_guard_has_the_order_of_sql(cluster, connection, uses_transaction):
    name = create_table(connection, "id int PRIMARY KEY, value char(3), note text")
    stored_values = [None, "", "\t", "a", "a\tb", "a \t", "a b", "ab", "b\n", "é"]
    pairs = [(old, new) for old in stored_values for new in [None, "", "a", "a b", "b", "é"]]
    connection.cursor().executemany(
        f"INSERT INTO {name} VALUES (%s, %s)", list(enumerate(old for old, _ in pairs))
    )
    client = nyala.connect(cluster.directory)
    table = client.open_table(name)
    rows = [{"id": index, "value": new, "note": "new"} for index, (_, new) in enumerate(pairs)]
    if uses_transaction:
        with client.create_transaction() as transaction:
            transaction.upsert(table, rows, guard="value")
    else:
        table.upsert(rows, guard="value")
    assert connection.execute(
        f"SELECT id FROM {name} WHERE note = 'new' ORDER BY 1"
    ).fetchall() == [
        (index,) for index, (old, new) in enumerate(pairs) if None not in (old, new) and new > old
    ]


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO {table} SELECT 'HAM'::varchar(5)",
        "INSERT INTO {table} SELECT * FROM {source} ON CONFLICT DO NOTHING",
        "INSERT INTO {table} VALUES ('X'); UPDATE {table} SET code = s.code FROM {source} s",
        "MERGE INTO {table} USING {source} s ON false WHEN NOT MATCHED THEN INSERT VALUES (s.code)",
        "DROP TABLE {table}; ALTER TABLE {source} ALTER code TYPE {domain}; "
        "ALTER TABLE {source} RENAME TO {table}",
    ],
)
def test_a_varchar_is_padded_for_a_key_of_a_char_domain(connection, statement):
    domain = make_table_name()
    connection.execute(f"CREATE DOMAIN {domain} AS char(5)")
    table = create_table(connection, f"code {domain} PRIMARY KEY")
    source = create_table(connection, "code varchar(5) PRIMARY KEY")
    connection.execute(f"INSERT INTO {source} VALUES ('HAM')")
    connection.execute(statement.format(table=table, source=source, domain=domain))
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute(f"INSERT INTO {table} VALUES ('HAM')")
    assert connection.execute(f"DELETE FROM {table} WHERE code = 'HAM'").rowcount == 1


@pytest.mark.parametrize(
    ("suffix", "text"), [("", "192.0.2.1"), ("[]", "{192.0.2.1}")], ids=["scalar", "array"]
)
def test_a_cidr_that_becomes_an_inet_gets_its_text(cluster, connection, suffix, text):
    name = create_table(connection, f"id int PRIMARY KEY, address cidr{suffix}")
    connection.execute(f"INSERT INTO {name} VALUES (1, '{text}')")
    connection.execute(f"ALTER TABLE {name} ALTER address TYPE inet{suffix}")
    table = nyala.connect(cluster.directory).open_table(name)
    assert table.scan("address").read_all()["address"].to_pylist() == [text]


@pytest.mark.parametrize(
    ("type_name", "values", "expected_values"),
    [
        ("text[]", [[b"cold", None], None, ["é".encode()]], [["cold", None], None, ["é"]]),
        ("text[]", [[[b"a"], [b"b"]]], [[["a"], ["b"]]]),
        ("bytea[]", [[b"\xff"]], [[b"\xff"]]),
        ("bytea", [r"\x61", "é", ""], [b"a", "é".encode(), b""]),
        ("bytea", [rb"\x61"], [rb"\x61"]),
    ],
)
def test_python_and_parquet_store_binary_values_alike(
    cluster, connection, tmp_path, type_name, values, expected_values
):
    names = [create_table(connection, f"id int PRIMARY KEY, value {type_name}") for _ in range(2)]
    rows = {"id": range(len(values)), "value": values}
    nyala.connect(cluster.directory).open_table(names[0]).insert(rows)
    pq.write_table(pa.table(rows), tmp_path / "rows.parquet")
    cluster.run_command("import", names[1], tmp_path / "rows.parquet")
    for name in names:
        stored_rows = connection.execute(f"SELECT value FROM {name} ORDER BY id")
        assert [row[0] for row in stored_rows] == expected_values


def test_python_values_do_not_change_each_other(cluster, connection):
    columns = "id int PRIMARY KEY, tags text[], data bytea, delay interval, times timestamptz[]"
    name = create_table(connection, columns)
    table = nyala.connect(cluster.directory).open_table(name)
    for column, values, message in [
        ("tags", [["fragile"], [b"cold"]], "mix str and bytes"),
        ("tags", [[b"a"], [b"\xff"]], "row 1.*not UTF-8"),
        ("times", ['{"2020-01-01 01:02pmz"}', None], "not a valid timestamp"),
    ]:
        with pytest.raises(nyala.Error, match=message):
            table.insert({"id": [1, 2], column: values})
    delays = [pd.Timedelta(nanoseconds=1600), None]
    table.insert({"id": [1, 2], "data": [r"\x61", rb"\x61"], "delay": delays})
    assert connection.execute(f"SELECT data, delay FROM {name} ORDER BY id").fetchall() == [
        (b"a", datetime.timedelta(microseconds=2)),
        (rb"\x61", None),
    ]

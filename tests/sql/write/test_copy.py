"""COPY to and from Nyala tables."""

import random

import psycopg
import pytest
from sql.write_comparison import fetch_rows, fetch_value

COLUMNS = """
    id bigint PRIMARY KEY, name text DEFAULT 'unnamed', amount numeric(6, 2) CHECK (amount > 0),
    seen_at timestamptz, ratio double precision
"""


def observe_copy(connection, statement, data):
    """Returns the row count, or the SQLSTATE of an error."""
    cursor = connection.cursor()
    try:
        with cursor.copy(statement) as copy:
            copy.write(data)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.rowcount


def read_copy_output(connection, statement):
    with connection.cursor().copy(statement) as copy:
        return b"".join(copy)


@pytest.mark.parametrize(
    ("clause", "data"),
    [
        (
            "FROM STDIN",
            "2\ta\\tb\t1.005\t2026-01-02 03:04:05.678+02\t1e-3\n3\t\\N\t\\N\t\\N\tNaN\n",
        ),
        ("(amount, id) FROM STDIN (FORMAT csv, HEADER)", 'amount,id\r\n"1.5",2\r\n,3\r\n'),
        ("(id, name) FROM STDIN (FORMAT csv, DEFAULT '?')", '2,"a\n""b"""\n3,?\n4,""\n'),
        ("(id, name) FROM STDIN (ENCODING 'LATIN1')", b"2\t\xe9\n"),
        ("(id) FROM STDIN WHERE id % 2 = 0", "1\n2\n3\n4\n"),
        ("(id) FROM STDIN (ON_ERROR ignore)", "2\nx\n3\n"),
        ("(id) FROM STDIN (ON_ERROR ignore, REJECT_LIMIT 1)", "2\nx\ny\n"),
        ("(id) FROM STDIN", ""),
        ("(id) FROM STDIN", "2\nx\n"),
        ("(id) FROM STDIN", "2\n1\n"),
        ("(id) FROM STDIN", "2\n3\n2\n"),
        ("(id) FROM STDIN", "2\n\\N\n"),
        ("(id, amount) FROM STDIN", "2\t1\n3\t0\n"),
        ("(id, name) FROM STDIN", b"2\ta\n3\t\xff\n"),
        ("FROM STDIN (FORMAT binary)", b"not binary"),
    ],
)
def test_copy_from_matches_postgresql(comparison, clause, data):
    comparison.create_table("t", COLUMNS)
    comparison.compare_statement("INSERT INTO t VALUES (1)")
    expected = observe_copy(comparison.reference_connection, f"COPY t {clause}", data)
    assert observe_copy(comparison.connection, f"COPY t {clause}", data) == expected
    comparison.compare_tables()


@pytest.mark.parametrize("format_name", ["text", "csv", "binary"])
def test_copy_round_trips(session, format_name):
    session.execute(f"CREATE TABLE source ({COLUMNS}); CREATE TABLE target ({COLUMNS})")
    session.execute(
        "INSERT INTO source SELECT id, nullif(repeat(E'\"\\n,', id % 4), ''), id / 7.0,"
        " now(), random() FROM generate_series(1, 500) AS id"
    )
    data = read_copy_output(session, f"COPY source TO STDOUT (FORMAT {format_name})")
    assert observe_copy(session, f"COPY target FROM STDIN (FORMAT {format_name})", data) == 500
    assert fetch_rows(session, "TABLE source EXCEPT TABLE target") == []
    assert len(read_copy_output(session, "COPY target (id) TO STDOUT").split()) == 500


@pytest.mark.parametrize(
    ("last_line", "expected_message"),
    [("x\t1", "line 3, column id"), ("3\t0", "line 3"), ("1\t1", r"Key \(id\)=\(1\)")],
)
def test_error_identifies_the_row(session, last_line, expected_message):
    session.execute(f"CREATE TABLE t ({COLUMNS})")
    with pytest.raises(psycopg.Error, match=expected_message):
        with session.cursor().copy("COPY t (id, amount) FROM STDIN") as copy:
            copy.write(f"1\t1\n2\t1\n{last_line}\n")


@pytest.mark.parametrize("time_zone", ["UTC", "-3", "Europe/Berlin"])
def test_copy_parses_numbers_and_times_as_postgresql_does(comparison, time_zone):
    generator = random.Random(time_zone)

    def mutate_text(text):
        index = generator.randrange(len(text))
        replacement = generator.choice(["", *"0123456789-+:. TZe"])
        return text[:index] + replacement + text[index + generator.randrange(2) :]

    times = ["2024-02-29 23:59:59", "0001-10-30T02:30:00.123456Z", "2026-03-29 02:00:07.5-15:30"]
    samples = {
        "double precision": ["-12.5e-3", "1.7e308", "4.9e-324", "0.1234567890123456789"],
        "timestamp": times,
        "timestamptz": times,
        "timestamptz(1)": times,
    }
    comparison.compare_statement(f"SET timezone = '{time_zone}'")
    for number, (type_name, texts) in enumerate(samples.items()):
        comparison.create_table(f"t{number}", f"id int PRIMARY KEY, value {type_name}")
        data = "".join(f"{key}\t{mutate_text(generator.choice(texts))}\n" for key in range(3000))
        statement = f"COPY t{number} FROM STDIN (ON_ERROR ignore)"
        expected_count = observe_copy(comparison.reference_connection, statement, data)
        assert observe_copy(comparison.connection, statement, data) == expected_count > 300
        comparison.compare_statement(f"SELECT id, value::text FROM t{number}")


def test_transaction_larger_than_the_memory_buffer(session):
    session.execute("CREATE TABLE t (id bigint PRIMARY KEY, name text) WITH (tablets = 3)")
    session.execute("INSERT INTO t VALUES (0, 'first')")
    row_count = 100_000
    data = "".join(f"{key}\t{key:0800}\n" for key in range(1, row_count + 1))
    for bad_line in ("0\tstored\n", "7\trepeated\n", "x\tinvalid\n"):
        assert observe_copy(session, "COPY t FROM STDIN", data + bad_line) in ("23505", "22P02")
        assert fetch_value(session, "SELECT count(*) FROM t") == 1
    with session.transaction():
        assert observe_copy(session, "COPY t FROM STDIN", data) == row_count
        session.execute("UPDATE t SET name = ltrim(name, '0') WHERE id IN (1, %s)", (row_count,))
        assert fetch_value(session, "SELECT count(*) FROM t") == row_count + 1
    statement = "SELECT count(*), sum(length(name)) FROM t WHERE id > 0 AND name::bigint = id"
    assert fetch_rows(session, statement) == [(row_count, (row_count - 2) * 800 + 7)]

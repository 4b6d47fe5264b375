"""Increments commute while none can overflow, and one-row statements return without a read."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

COLUMNS = (
    "id text PRIMARY KEY, hits int NOT NULL DEFAULT 0 CHECK (hits <> 13), total numeric(6, 2),"
    " ratio float8, name varchar(20000), token uuid, seen timestamptz, data bytea, tags jsonb"
)
INCREMENT = "UPDATE t SET hits = hits + 1 WHERE id = 'a'"
UPSERT = (
    "INSERT INTO t (id, hits) VALUES ('{}', 5) ON CONFLICT (id) DO UPDATE SET hits = t.hits + 2"
)
PLAIN_COLUMNS = "hits, id, total, ratio, name, token, seen, data, hits"
BLIND_STATEMENTS = [
    f"{INCREMENT} RETURNING {PLAIN_COLUMNS}",
    "UPDATE t SET hits = hits + 1 WHERE id = 'absent' RETURNING hits",
    f"{INCREMENT} AND total > 100 RETURNING hits",
    f"{INCREMENT} AND total < 100 RETURNING new.hits",
    "UPDATE t SET total = total * 2, name = NULL WHERE id = 'a' RETURNING total, name",
    "UPDATE t SET total = total + 9999 WHERE id = 'a' RETURNING total",
    "UPDATE t SET hits = hits + 10 WHERE id = 'a' RETURNING hits",
    "UPDATE t SET ratio = ratio + 1 WHERE id = 'large' RETURNING name, ratio",
    f"{UPSERT.format('a')} RETURNING {PLAIN_COLUMNS}",
    f"{UPSERT.format('new')} RETURNING {PLAIN_COLUMNS}",
    f"{UPSERT.format('a')} WHERE t.hits < 0 RETURNING hits",
]
READING_STATEMENTS = [
    f"{INCREMENT} RETURNING 1 / (hits - hits)",
    f"{INCREMENT} RETURNING old.hits",
    f"{INCREMENT} RETURNING tags",
    "UPDATE t SET hits = hits + 1 WHERE id IN ('a', 'large') RETURNING hits * 0",
]


def create_table(connection, prefix=""):
    connection.execute(f"CREATE {prefix} TABLE t ({COLUMNS})")
    connection.execute(
        "INSERT INTO t VALUES ('a', 1, 2.5, '-0', 'é', gen_random_uuid(), '2030-01-01', 'x', '{}'),"
        " ('large', 1, 1, 1, repeat('x', 20000), NULL, NULL, NULL, NULL)"
    )
    connection.execute("UPDATE t SET token = md5(id)::uuid")


def is_blind_in_autocommit(session, statement):
    return "Autocommit Method: Return at Commit" in str(fetch_rows(session, f"EXPLAIN {statement}"))


@pytest.mark.parametrize("is_prepared", [False, True])
def test_returning_matches_postgresql(open_session, is_prepared):
    actual, expected = (open_session(prepare_threshold=0 if is_prepared else None) for _ in "ab")
    create_table(actual)
    create_table(expected, "TEMPORARY")
    for statement in BLIND_STATEMENTS + READING_STATEMENTS:
        assert is_blind_in_autocommit(actual, statement) == (statement in BLIND_STATEMENTS)
        for query in (statement, "SELECT * FROM t ORDER BY id"):
            assert observe_statement(actual, query) == observe_statement(expected, query), query


def test_returning_that_cannot_be_converted_has_no_effect(session):
    create_table(session)
    session.execute("SET client_encoding = 'KOI8R'")
    with pytest.raises(psycopg.errors.UntranslatableCharacter):
        session.execute(f"{INCREMENT} RETURNING name")
    assert fetch_value(session, "SELECT hits FROM t WHERE id = 'a'") == 1


def test_returning_of_a_hot_row_has_no_conflict(open_session, session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value bigint)")
    session.execute("INSERT INTO t VALUES (1, 0)")

    def take_values(connection):
        statement = "UPDATE t SET value = value + %s WHERE id = %s RETURNING value"
        values = [connection.execute(statement, (1, 1)).fetchone()[0] for _ in range(40)]
        assert fetch_value(connection, "SHOW nyala.conflict_count") == "0"
        return values

    with ThreadPoolExecutor(8) as pool:
        values = sum(pool.map(take_values, [open_session() for _ in range(8)]), [])
    assert sorted(values) == list(range(1, 321))


@pytest.mark.parametrize(
    ("column_type", "first_value", "amount", "expected_count"),
    [
        ("smallint", "32667", "1", 100),
        ("bigint", "-9223372036854775708", "-2", 50),
        ("numeric(30, 2)", "9999999999999999999999999998.99", "0.02", 50),
        ("real", "0", "1e37::real", 34),
    ],
)
def test_concurrent_increments_stop_exactly_at_the_limit(
    open_session, session, column_type, first_value, amount, expected_count
):
    session.execute(
        f"CREATE TABLE t (id int PRIMARY KEY, value {column_type}, count int) WITH (tablets = 4)"
    )
    session.execute(f"INSERT INTO t SELECT id, {first_value}, 0 FROM generate_series(1, 8) AS id")
    statement = f"UPDATE t SET value = value + {amount}, count = count + 1 WHERE id = ANY (%s)"

    def increment_until_overflow(connection):
        for count in range(expected_count + 1):
            try:
                assert connection.execute(statement, [list(range(1, 9))]).rowcount == 8
            except psycopg.errors.NumericValueOutOfRange:
                return count
        raise AssertionError("no statement has overflowed")

    with ThreadPoolExecutor(8) as pool:
        counts = list(pool.map(increment_until_overflow, [open_session() for _ in range(8)]))
    assert sum(counts) == expected_count
    assert fetch_rows(session, "SELECT DISTINCT count FROM t") == [(expected_count,)]

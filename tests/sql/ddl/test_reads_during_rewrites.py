"""A rewrite or a refresh hides no row from the queries of its own transaction."""

import pytest
from sql.statements import execute_statements, try_statement

ADD_COLUMN = "ALTER TABLE t ADD total int"
CURSOR = "DECLARE c CURSOR FOR SELECT get_value(id) FROM generate_series(1, 2) id"
SET_NOT_NULL = "ALTER TABLE t ALTER value SET NOT NULL"
VALUES = [(10,), (20,)]
# The statements of a transaction, and the outcome of the last.
CASES = {
    "conversion": (
        [
            "ALTER TABLE t ALTER parent TYPE bigint USING get_value(parent)",
            "SELECT parent FROM t ORDER BY id DESC",
        ],
        VALUES,
    ),
    "write in CREATE TABLE AS": (
        [
            ADD_COLUMN,
            "CREATE TABLE old AS WITH u AS (UPDATE t SET total = value RETURNING id) TABLE u",
            "SELECT total FROM t JOIN old USING (id) ORDER BY id",
        ],
        VALUES,
    ),
    "cursor across a write": (
        [ADD_COLUMN, CURSOR, "UPDATE t SET value = 0", "FETCH ALL c"],
        VALUES,
    ),
    "cursor across two rewrites": (
        [CURSOR, SET_NOT_NULL, "ALTER TABLE t ALTER parent SET NOT NULL", "FETCH ALL c"],
        VALUES,
    ),
    "cursor across a rolled-back rewrite": (
        [
            CURSOR,
            "SAVEPOINT s",
            SET_NOT_NULL,
            "ROLLBACK TO s",
            "UPDATE t SET value = 0",
            "FETCH ALL c",
        ],
        VALUES,
    ),
    "copy has a later write": (
        [CURSOR, "UPDATE t SET value = 0", SET_NOT_NULL, "FETCH ALL c"],
        "0A000",
    ),
}


@pytest.fixture
def owner(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int, parent int) WITH (tablets = 1);
        INSERT INTO t VALUES (1, 10, 2), (2, 20, 1);
        CREATE FUNCTION get_value(int) RETURNS int STABLE LANGUAGE sql
            AS 'SELECT value FROM t WHERE id = $1'
    """)
    return gateway_pair.owner


@pytest.mark.parametrize("name", CASES)
def test_query_sees_rewritten_rows(owner, name):
    (*statements, query), expected = CASES[name]
    execute_statements(owner, "BEGIN", *statements)
    assert try_statement(owner, query) == expected


@pytest.mark.parametrize("keyword", ["", "CONCURRENTLY"])
def test_refresh_sees_previous_rows(gateway_pair, owner, keyword):
    function = "CREATE OR REPLACE FUNCTION list_previous() RETURNS SETOF int LANGUAGE plpgsql AS"
    execute_statements(
        owner,
        f"{function} 'BEGIN END'",
        "CREATE MATERIALIZED VIEW seen AS SELECT value FROM t UNION SELECT list_previous()",
        "CREATE UNIQUE INDEX ON seen (value)",
        f"{function} 'BEGIN RETURN QUERY TABLE {gateway_pair.name}.seen; END'",
        "UPDATE t SET value = 30",
        f"REFRESH MATERIALIZED VIEW {keyword} seen",
    )
    assert try_statement(owner, "TABLE seen ORDER BY 1") == [*VALUES, (30,)]


def test_write_follows_failed_rewrite(owner):
    owner.execute("CREATE TABLE items AS SELECT NULL::int AS amount")
    owner.execute("ALTER TABLE items ADD id serial PRIMARY KEY")
    execute_statements(owner, "BEGIN", SET_NOT_NULL, "SAVEPOINT s")
    assert try_statement(owner, "ALTER TABLE items ALTER amount SET NOT NULL") == "23502"
    execute_statements(owner, "ROLLBACK TO s", "INSERT INTO items VALUES (2, 2)", "COMMIT")
    assert try_statement(owner, "SELECT count(*) FROM items") == [(2,)]


def test_drop_of_included_column_leaves_table_writable(owner):
    owner.execute("""
        CREATE TYPE status AS ENUM ('open');
        CREATE TABLE orders (id int, status status, PRIMARY KEY (id) INCLUDE (status))
    """)
    assert try_statement(owner, "DROP TYPE status CASCADE") == "0A000"
    execute_statements(owner, "INSERT INTO orders VALUES (1)", "ALTER TABLE orders DROP status")
    assert try_statement(owner, "INSERT INTO orders VALUES (1)") == "INSERT 0 1"


def test_function_of_a_cursor_sees_a_refreshed_view(session):
    session.execute("""
        CREATE MATERIALIZED VIEW prices AS SELECT 10 AS price;
        CREATE FUNCTION get_price() RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT price FROM prices); END'
    """)
    session.execute("BEGIN; DECLARE c CURSOR FOR SELECT get_price()")
    session.execute("REFRESH MATERIALIZED VIEW prices")
    assert session.execute("FETCH c").fetchall() == [(10,)]

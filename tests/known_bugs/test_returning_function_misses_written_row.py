"""A VOLATILE function in RETURNING does not see the row that was just written.

journal/bug-returning-function-misses-written-row.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

# The statement, the function call, and its expected result with the table's final rows.
CASES = [
    ("UPDATE t SET value = value + 1 WHERE id = 1", "get_value(1)", (11, [(1, 11)])),
    ("INSERT INTO t VALUES (2, 20)", "get_value(2)", (20, [(1, 10), (2, 20)])),
    ("DELETE FROM t WHERE id = 1", "get_value(1)", (None, [])),
    ("INSERT INTO t VALUES (2, 20)", "add_hundred(2)", (120, [(1, 10), (2, 120)])),
    ("UPDATE t SET value = 5 WHERE id = 1", "add_hundred(1)", (105, [(1, 105)])),
]


@deterministic_bug
def test_returning_function_misses_written_row(create_cluster):
    failures = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int);
        CREATE FUNCTION get_value(key int) RETURNS int LANGUAGE sql
            AS 'SELECT value FROM t WHERE id = key';
        CREATE FUNCTION add_hundred(key int) RETURNS int LANGUAGE sql
            AS 'UPDATE t SET value = value + 100 WHERE id = key RETURNING value'""")
    for statement, call, expected in CASES:
        session.execute("DELETE FROM t; INSERT INTO t VALUES (1, 10)")
        try:
            with session.transaction():
                query = f"{statement} RETURNING {call}"
                (result,) = session.execute(query).fetchone()
        except psycopg.errors.FeatureNotSupported:
            continue
        actual = (result, session.execute("SELECT * FROM t ORDER BY id").fetchall())
        if actual != expected:
            failures.append(f"{query}: expected={expected} actual={actual}")
    assert_equal([], failures)

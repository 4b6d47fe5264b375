"""A subquery in RETURNING gives a view's constant column for an OLD or NEW row that does not exist.

journal/bug-returning-subquery-ignores-absent-row.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

EXPRESSION = "(SELECT {}.kind)"


def fetch_returned_value(session, statement, row_name):
    try:
        return session.execute(f"{statement} RETURNING {EXPRESSION.format(row_name)}").fetchone()[0]
    except psycopg.errors.FeatureNotSupported:
        return None


@deterministic_bug
def test_returning_subquery_ignores_absent_row(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY);
        CREATE VIEW trucks AS SELECT id, 'truck' AS kind FROM t;
        INSERT INTO t VALUES (1)""")
    assert_equal(
        [None, None],
        [
            fetch_returned_value(session, "INSERT INTO trucks (id) VALUES (2)", "old"),
            fetch_returned_value(session, "DELETE FROM trucks WHERE id = 1", "new"),
        ],
    )

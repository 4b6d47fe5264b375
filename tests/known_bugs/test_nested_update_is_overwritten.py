"""A statement silently overwrites the update that its own function made to the same row.

journal/bug-nested-update-is-overwritten.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_nested_update_is_overwritten(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int);
        CREATE FUNCTION add_hundred(key int) RETURNS int LANGUAGE sql
            AS 'UPDATE t SET value = value + 100 WHERE id = key RETURNING 1';
        INSERT INTO t VALUES (1, 0), (2, 0)""")
    expected_sum = 101
    try:
        session.execute(f"UPDATE t SET value = value + add_hundred({1}) WHERE id = 1")
    except (psycopg.errors.TriggeredDataChangeViolation, psycopg.errors.FeatureNotSupported):
        expected_sum = 0
    assert_equal(expected_sum, session.execute("SELECT sum(value) FROM t").fetchone()[0])

"""INSERT ... SELECT FROM a function that deletes from the same table silently drops rows.

journal/bug-insert-ignores-keys-deleted-by-function.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

KEY_OFFSET = 1
CASES = [
    ("read committed", "ON CONFLICT DO NOTHING RETURNING id"),
    ("repeatable read", "ON CONFLICT DO NOTHING"),
    ("read committed", ""),
    ("read committed", "ON CONFLICT DO NOTHING"),
    ("read committed", "ON CONFLICT (id) DO UPDATE SET value = t.value + 1 RETURNING *"),
]


@timing_dependent_bug
def test_insert_ignores_keys_deleted_by_function(create_cluster):
    expected_rows = [(key + KEY_OFFSET, key) for key in (1, 2, 3)]
    failures = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("SET nyala.commit_timeout = '3s'")
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value int)")
    session.execute(
        "CREATE FUNCTION take_rows() RETURNS SETOF t LANGUAGE sql AS 'DELETE FROM t RETURNING *'"
    )
    for isolation_level, clause in CASES:
        session.execute(f"SET default_transaction_isolation = '{isolation_level}'")
        session.execute("DELETE FROM t; INSERT INTO t VALUES (1, 1), (2, 2), (3, 3)")
        try:
            session.execute(
                f"INSERT INTO t SELECT id + {KEY_OFFSET}, value FROM take_rows() {clause}"
            )
            result = session.execute("SELECT * FROM t ORDER BY id").fetchall()
        except psycopg.Error as error:
            result = error.sqlstate
        if result not in (expected_rows, "0A000"):
            failures.append((isolation_level, clause, result))
    assert_equal([], failures)

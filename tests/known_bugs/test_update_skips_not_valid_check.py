"""UPDATE and upsert write a row that violates a NOT VALID check if they assign other columns.

journal/bug-update-skips-not-valid-check.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

ASSIGNMENTS = "status = 'shipped'" + ("")
STATEMENTS = [
    f"UPDATE t SET {ASSIGNMENTS} WHERE id = 1",
    f"UPDATE t SET {ASSIGNMENTS} WHERE id = 1 RETURNING *",
    f"INSERT INTO t VALUES (1, 5, 'new') ON CONFLICT (id) DO UPDATE SET {ASSIGNMENTS}",
]


@deterministic_bug
def test_update_skips_not_valid_check(create_cluster):
    accepted_statements = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, weight int, status text)")
    session.execute("INSERT INTO t VALUES (1, -1, 'new')")
    session.execute("ALTER TABLE t ADD CHECK (weight > 0) NOT VALID")
    for statement in STATEMENTS:
        try:
            session.execute(statement)
            accepted_statements.append(statement)
        except (psycopg.errors.CheckViolation, psycopg.errors.FeatureNotSupported):
            pass
    assert_equal([], accepted_statements)

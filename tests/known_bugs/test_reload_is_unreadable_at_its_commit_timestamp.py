"""After TRUNCATE and INSERT in one transaction, a read at its own nyala.last_commit_timestamp fails
with 72000.

journal/bug-reload-is-unreadable-at-its-commit-timestamp.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_reload_is_unreadable_at_its_commit_timestamp(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    session.execute(f"{'TRUNCATE'} t; INSERT INTO t VALUES (2)")
    (commit_timestamp,) = session.execute("SHOW nyala.last_commit_timestamp").fetchone()
    session.execute(f"SET nyala.snapshot_timestamp = {commit_timestamp}")
    try:
        assert_equal([(2,)], session.execute("SELECT * FROM t").fetchall())
        return
    except psycopg.Error as error:
        assert_equal([(2,)], error.sqlstate)

"""TRUNCATE or DROP TABLE discards the checks of the transaction's earlier writes: an update is
lost.

journal/bug-truncate-discards-commit-checks.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_truncate_discards_commit_checks(create_cluster):
    failures = []
    cluster = create_cluster(masters=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    for removal in ("TRUNCATE counters", "DROP TABLE counters"):
        session.execute("""
            DROP TABLE IF EXISTS counters, archive;
            CREATE TABLE counters (id int PRIMARY KEY, value int);
            CREATE TABLE archive (id int PRIMARY KEY, value int);
            INSERT INTO counters VALUES (1, 100)""")
        session.execute("BEGIN")
        row = session.execute("DELETE FROM counters RETURNING *").fetchone()
        session.execute("INSERT INTO archive VALUES (%s, %s)", row)
        increment = ThreadPoolExecutor(1).submit(
            other_session.execute, "UPDATE counters SET value = value + 50"
        )
        wait([increment], timeout=5)
        try:
            session.execute(f"{removal}; COMMIT")
        except psycopg.errors.SerializationFailure:
            session.execute("ROLLBACK")
            continue
        if increment.exception(timeout=60) is None and increment.result().rowcount == 1:
            failures.append(f"{removal}: archived {row} after an acknowledged increment of 50")
    assert_equal([], failures)

"""A retried autocommit statement takes a session-level advisory lock once per attempt, so the lock
is never released.

journal/bug-retry-leaks-advisory-lock.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_retry_leaks_advisory_lock(create_cluster):
    cluster = create_cluster(masters=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute(
        "CREATE TABLE jobs (id int PRIMARY KEY, attempt_count int); INSERT INTO jobs VALUES (1, 0)"
    )
    claim = ThreadPoolExecutor(1).submit(
        session.execute,
        """
        UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = 1
            RETURNING pg_advisory_lock(id), pg_sleep(2)""",
    )
    time.sleep(0.7)
    other_session.execute("UPDATE jobs SET attempt_count = 5")
    with suppress(psycopg.errors.SerializationFailure):
        claim.result()
    session.execute("SELECT pg_advisory_unlock(1)")
    assert_equal(True, other_session.execute("SELECT pg_try_advisory_lock(1)").fetchone()[0])

"""One hot row starves an autocommit statement that needs more than 0.7 s per attempt.

journal/bug-hot-row-starves-slow-statement.md has the cause.
"""

import threading

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ATTEMPT_SECONDS = 1.2


def increment_until_stopped(session, stop_event):
    while not stop_event.wait(0.2):
        session.execute("UPDATE t SET value = value + 1 WHERE id = 1")


@timing_dependent_bug
def test_hot_row_starves_slow_statement(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, value bigint); INSERT INTO t VALUES (1, 0)"
    )
    stop_event = threading.Event()
    writer = threading.Thread(
        target=increment_until_stopped, args=(cluster.open_connection(), stop_event)
    )
    writer.start()
    try:
        result = session.execute(
            f"UPDATE t SET value = value + 1 WHERE id = 1 RETURNING pg_sleep({ATTEMPT_SECONDS})"
        ).statusmessage
    except psycopg.Error as error:
        result = f"{error.sqlstate}: {error.diag.message_primary}"
    stop_event.set()
    writer.join()
    assert_equal("UPDATE 1", result)

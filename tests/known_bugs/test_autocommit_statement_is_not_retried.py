"""Single autocommit statements under READ COMMITTED fail with 40001 instead of being retried.

journal/bug-autocommit-statement-is-not-retried.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug
from psycopg import pq

UPDATE = "UPDATE t SET value = value + 1 WHERE id = 1 RETURNING value, pg_sleep(2)"


def update_in_copy(session):
    """Returns the SQLSTATE of the error, or None."""
    try:
        with session.cursor().copy(f"COPY ({UPDATE}) TO STDOUT") as copy:
            list(copy)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def update_and_close_portal(session):
    """Returns the SQLSTATE of the error, or None."""
    connection = session.pgconn
    connection.enter_pipeline_mode()
    connection.send_query_params(UPDATE.encode(), None)
    connection.send_close_portal(b"")
    connection.pipeline_sync()
    while True:
        while connection.is_busy():
            time.sleep(0.01)
            connection.consume_input()
        result = connection.get_result()
        if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
            return result.error_field(pq.DiagnosticField.SQLSTATE).decode()
        if result is not None and result.status == pq.ExecStatus.PIPELINE_SYNC:
            return None


@timing_dependent_bug
def test_autocommit_statement_is_not_retried(create_cluster):
    failures = []
    cluster = create_cluster(masters=1)
    other_session = cluster.open_connection()
    other_session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, value int); INSERT INTO t VALUES (1, 0)"
    )
    for run_update in (update_in_copy, update_and_close_portal):
        update = ThreadPoolExecutor(1).submit(run_update, cluster.open_connection())
        time.sleep(0.7)
        other_session.execute("UPDATE t SET value = value + 1")
        if update.result() not in (None, "0A000"):
            failures.append((run_update.__name__, update.result()))
    assert_equal([], failures)

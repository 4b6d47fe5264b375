"""A backend whose postmaster was killed answers 40001 "Retry" instead of closing its connection.

journal/bug-orphaned-backend-keeps-connection.md has the cause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

BUSY_LOOP = (
    "DO $$ BEGIN WHILE clock_timestamp() < statement_timestamp() + '1 s' LOOP END LOOP; END $$"
)


def send_statements(session):
    with session.pipeline():
        session.execute(BUSY_LOOP)
        session.execute("INSERT INTO t VALUES (1)")


@timing_dependent_bug
def test_orphaned_backend_keeps_connection(create_cluster):
    cluster = create_cluster(masters=1)
    with ThreadPoolExecutor(1) as pool:
        session = cluster.open_connection()
        session.execute("CREATE TABLE t (id int PRIMARY KEY)")
        backend_pid = session.info.backend_pid
        result = pool.submit(send_statements, session)
        time.sleep(0.3)
        os.kill(backend_pid, signal.SIGSTOP)
        cluster.send_signal(signal.SIGKILL, "gateway-0")
        time.sleep(3)
        os.kill(backend_pid, signal.SIGCONT)
        try:
            result.result()
        except psycopg.OperationalError as error:
            assert_equal(
                "closed", "closed" if session.closed else f"{error.sqlstate} on an open connection"
            )
            return
        assert_equal("committed", "committed")

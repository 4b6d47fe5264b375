"""A backend that waits for the cluster ignores transaction_timeout and a conflict with DDL.

journal/bug-cluster-wait-ignores-interrupts.md has the cause.
"""

import signal
import threading
import time
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


def is_timeout_applied(cluster):
    session = cluster.open_connection()
    session.execute("SELECT count(*) FROM t")
    session.execute(f"SET {'transaction_timeout'} = '1s'")
    cluster.send_signal(signal.SIGSTOP, "tserver-0")
    resume_timer = threading.Timer(4, cluster.send_signal, (signal.SIGCONT, "tserver-0"))
    resume_timer.start()
    start_time = time.monotonic()
    with suppress(psycopg.Error):
        session.execute("INSERT INTO t VALUES (0, '')")
    elapsed_seconds = time.monotonic() - start_time
    resume_timer.join()
    return elapsed_seconds < 3


def get_blocking_query_sqlstate(cluster):
    session = cluster.open_connection("gateway-1")
    session.execute("SET nyala.enable_pushdown = on")
    ddl_timer = threading.Timer(
        0.5, cluster.open_connection().execute, ("ALTER TABLE t ADD extra int",)
    )
    ddl_timer.start()
    condition = " OR ".join(f"body LIKE '%a_a_a_a_a_a_a_b{index}%'" for index in range(500))
    try:
        session.execute(f"SELECT count(*) FROM t WHERE {condition}")
    except psycopg.Error as error:
        return error.sqlstate
    finally:
        ddl_timer.join()
    raise RuntimeError("the query ended before the conflict with the DDL was resolved")


@timing_dependent_bug
def test_cluster_wait_ignores_interrupts(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=2", tservers=1, masters=1, gateways=2)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, body text)")
    session.execute(
        "INSERT INTO t SELECT id, repeat('a', 100) || id FROM generate_series(1, 1000000) id"
    )
    actual = {
        "is_timeout_applied": is_timeout_applied(cluster),
        "sqlstate": get_blocking_query_sqlstate(cluster),
    }
    assert_equal({"is_timeout_applied": True, "sqlstate": "40001"}, actual)

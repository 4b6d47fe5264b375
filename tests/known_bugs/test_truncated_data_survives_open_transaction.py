"""Data that an acknowledged TRUNCATE removed comes back through a transaction on another gateway.

journal/bug-truncated-data-survives-open-transaction.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_truncated_data_survives_open_transaction(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    administrator = cluster.open_connection("gateway-0")
    session = cluster.open_connection("gateway-1")
    administrator.execute("CREATE TABLE t (id int PRIMARY KEY, value text)")
    administrator.execute("INSERT INTO t VALUES (1, 'old')")
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    session.execute("INSERT INTO t SELECT id + 100, value FROM t")
    truncation = ThreadPoolExecutor(1).submit(administrator.execute, "TRUNCATE t")
    wait([truncation], timeout=2)
    with suppress(psycopg.OperationalError):
        session.execute("COMMIT")
    truncation.result(timeout=60)
    assert_equal([], administrator.execute("SELECT * FROM t").fetchall())

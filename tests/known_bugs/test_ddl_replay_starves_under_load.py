"""Under continuous short transactions, a gateway's replay of DDL does not get its lock, and the
gateway ends new transactions and connections again and again.

journal/bug-ddl-replay-starves-under-load.md has the cause.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

CLIENT_COUNT = 4


def run_transactions(dsn, index, stop_event):
    """Returns the number of errors by SQLSTATE."""
    errors, session = Counter(), None
    time.sleep(index / CLIENT_COUNT)
    while not stop_event.is_set():
        try:
            if session is None or session.closed:
                session = psycopg.connect(dsn, autocommit=True)
            session.execute(
                f"INSERT INTO trucks VALUES ({index}, 1)"
                f" ON CONFLICT (id) DO UPDATE SET distance = 1;"
                "SELECT pg_sleep(1)"
            )
        except psycopg.Error as error:
            errors[error.sqlstate] += 1
            time.sleep(0.02)
    return errors


@timing_dependent_bug
def test_ddl_replay_starves_under_load(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        session = cluster.open_connection("gateway-0")
        session.execute("CREATE TABLE trucks (id int PRIMARY KEY, distance int)")
        dsn, stop_event = cluster.get_dsn("gateway-1"), Event()
        clients = [
            executor.submit(run_transactions, dsn, index, stop_event)
            for index in range(CLIENT_COUNT)
        ]
        time.sleep(2)
        start_time = time.monotonic()
        try:
            session.execute("ALTER TABLE trucks ADD note text")
        finally:
            stop_event.set()
        print(f"ADD COLUMN took {time.monotonic() - start_time:.1f} s")
        assert_equal({}, dict(sum((client.result() for client in clients), Counter())))

"""A CREATE TABLE that takes more than 15 s makes the masters evict the healthy gateway that runs
it.

journal/bug-slow-ddl-evicts-own-gateway.md has the cause.
"""

import threading
import time
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

TABLET_COUNT = 30_000
OBSERVATION_SECONDS = 25


def create_table(session):
    with suppress(psycopg.Error):
        session.execute(f"CREATE TABLE events (id int PRIMARY KEY) WITH (tablets = {TABLET_COUNT})")


@timing_dependent_bug
def test_slow_ddl_evicts_own_gateway(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4")
    session = cluster.open_connection()
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY)")
    threading.Thread(target=create_table, args=[cluster.open_connection()], daemon=True).start()
    operations = {
        "read": lambda: session.execute("SELECT * FROM trucks"),
        "write": lambda: session.execute("INSERT INTO trucks VALUES (1) ON CONFLICT DO NOTHING"),
        "login": lambda: cluster.open_connection().close(),
    }
    errors = {}
    start_time = time.monotonic()
    while time.monotonic() < start_time + OBSERVATION_SECONDS and len(errors) < len(operations):
        for name, run_operation in operations.items():
            try:
                run_operation()
            except psycopg.Error as error:
                errors.setdefault(
                    name, f"after {time.monotonic() - start_time:.0f} s: {str(error)[-75:]}"
                )
        time.sleep(0.5)
    assert_equal({}, errors)

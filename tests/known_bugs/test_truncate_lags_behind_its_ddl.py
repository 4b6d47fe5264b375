"""A transaction with DDL and one TRUNCATE or range drop is visible in part on other gateways.

journal/bug-truncate-lags-behind-its-ddl.md has the cause.
"""

import threading

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ATTEMPT_COUNT = 150
READER_COUNT = 3


def read_until_granted(session, table_name, results):
    while True:
        try:
            results.append(
                session.execute(f"SELECT secret FROM {table_name} WHERE id = 1").fetchall()
            )
            return
        except psycopg.Error as error:
            if error.sqlstate not in ("42501", "40001", "72000"):
                raise


@timing_dependent_bug
def test_truncate_lags_behind_its_ddl(create_cluster):
    cluster = create_cluster(gateways=2, memory_limit="512MiB")
    owner = cluster.open_connection("gateway-0")
    owner.execute("CREATE ROLE analyst")
    owner.execute("CREATE TABLE audit (id int PRIMARY KEY) WITH (tablets = 1)")
    sessions = [cluster.open_connection("gateway-1") for _ in range(READER_COUNT)]
    for session in sessions:
        session.execute("SELECT * FROM audit; SET SESSION AUTHORIZATION analyst")
    for attempt in range(ATTEMPT_COUNT):
        name = f"salaries_{attempt}"
        owner.execute(f"CREATE TABLE {name} (id int PRIMARY KEY, secret text) WITH (tablets = 2)")
        owner.execute(f"INSERT INTO {name} SELECT generate_series(1, 10), 'truncated row'")
        results = []
        readers = [
            threading.Thread(target=read_until_granted, args=(session, name, results))
            for session in sessions
        ]
        for reader in readers:
            reader.start()
        with owner.transaction():
            owner.execute(f"TRUNCATE {name}")
            owner.execute(f"GRANT SELECT ON {name} TO analyst")
        for reader in readers:
            reader.join()
        if any(results):
            print(f"attempt {attempt + 1}: {results}")
            assert_equal([], max(results))
            return
        owner.execute(f"DROP TABLE {name}")
    assert_equal([], [])

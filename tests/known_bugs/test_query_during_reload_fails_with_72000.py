"""A READ COMMITTED query fails with 72000 while another gateway reloads its table with TRUNCATE and
INSERT.

journal/bug-query-during-reload-fails-with-72000.md has the cause.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

LOAD = "INSERT INTO prices SELECT generate_series(1, 100)"
# pg_sleep stands for the time that a query spends before it scans the table.
QUERY = "SELECT count(*) FROM prices WHERE (SELECT count(pg_sleep(0.05)) FROM regions) > 0"


def count_outcomes(session, is_finished):
    outcomes = Counter()
    while not is_finished.is_set():
        try:
            outcomes[session.execute(QUERY).fetchone()[0]] += 1
        except psycopg.Error as error:
            outcomes[error.sqlstate] += 1
    return outcomes


@timing_dependent_bug
def test_query_during_reload_fails_with_72000(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    with ThreadPoolExecutor() as executor:
        session = cluster.open_connection()
        session.execute("CREATE TABLE prices (id int PRIMARY KEY)")
        session.execute(LOAD)
        session.execute("CREATE TABLE regions (id int PRIMARY KEY)")
        session.execute("INSERT INTO regions VALUES (1)")
        is_finished = Event()
        reader = executor.submit(count_outcomes, cluster.open_connection("gateway-1"), is_finished)
        try:
            for _ in range(40):
                session.execute(f"BEGIN; {'TRUNCATE'} prices; {LOAD}; COMMIT")
        finally:
            is_finished.set()
        print(reader.result())
        assert_equal(set(), set(reader.result()) - {100, "40001"})

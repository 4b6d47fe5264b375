"""Concurrent INSERTs of disjoint keys block each other until many of them time out.

journal/bug-concurrent-bulk-inserts-livelock.md has the cause.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

SESSION_COUNT = 40
ROW_COUNT = 7000


def insert_rows(session_index, session):
    try:
        return session.execute(
            f"INSERT INTO notes SELECT {session_index * ROW_COUNT} + g, repeat(md5(g::text), 20) "
            f"FROM generate_series(1, {ROW_COUNT}) g"
        ).rowcount
    except psycopg.Error as error:
        return error.sqlstate


@timing_dependent_bug
def test_concurrent_bulk_inserts_livelock(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1, memory_limit="256MiB")
    sessions = [cluster.open_connection() for _ in range(SESSION_COUNT)]
    sessions[0].execute("CREATE TABLE notes (id bigint PRIMARY KEY, body text)")
    start_time = time.monotonic()
    with ThreadPoolExecutor(SESSION_COUNT) as pool:
        results = Counter(pool.map(insert_rows, range(SESSION_COUNT), sessions))
    print(f"{time.monotonic() - start_time:.1f} s")
    assert_equal({ROW_COUNT: SESSION_COUNT}, dict(results))

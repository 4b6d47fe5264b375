"""An UPDATE of 30,000 rows of a table larger than memory never commits, and blocks other sessions.

journal/bug-slow-dry-run-never-commits.md has the cause.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 1_000_000
UPDATED_ROW_COUNT = 30_000
OTHER_STATEMENTS = {
    "point read": "SELECT id FROM notes WHERE id = 5",
    "write to another table": "INSERT INTO counters SELECT g, 1 FROM generate_series(1, 3000) g "
    "ON CONFLICT (id) DO UPDATE SET total = 1",
}


def measure_max_latency(cluster, statement, is_finished):
    session = cluster.open_connection()
    max_seconds = 0
    while not is_finished.wait(0.1):
        start_time = time.monotonic()
        try:
            session.execute(statement)
        except psycopg.Error as error:
            print(f"{statement[:30]}: {error.sqlstate}")
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return max_seconds


@timing_dependent_bug
def test_slow_dry_run_never_commits(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit="256MiB"
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)")
    session.execute("CREATE TABLE counters (id int PRIMARY KEY, total int)")
    for first_id in range(0, ROW_COUNT, 50_000):
        session.execute(
            "INSERT INTO notes SELECT g, repeat(md5(g::text), 32) "
            f"FROM generate_series({first_id}, {first_id + 49_999}) g"
        )
    ids = random.Random(1).sample(range(ROW_COUNT), UPDATED_ROW_COUNT)
    session.execute("SET nyala.commit_timeout = '60s'")
    is_finished = threading.Event()
    with ThreadPoolExecutor() as pool:
        latencies = {
            name: pool.submit(measure_max_latency, cluster, statement, is_finished)
            for name, statement in OTHER_STATEMENTS.items()
        }
        start_time = time.monotonic()
        try:
            result = session.execute(
                "UPDATE notes SET body = body || 'x' FROM unnest(%s::int[]) AS u (id)"
                " WHERE notes.id = u.id",
                [ids],
            ).rowcount
        except psycopg.Error as error:
            result = f"{error.sqlstate} {error.diag.message_primary}"
        print(f"UPDATE: {time.monotonic() - start_time:.1f} s")
        is_finished.set()
        for name, latency in latencies.items():
            print(f"slowest {name}: {latency.result():.1f} s")
    assert_equal(UPDATED_ROW_COUNT, result)

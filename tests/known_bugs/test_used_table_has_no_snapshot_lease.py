"""A statement or transaction fails with 72000 on a table that it has already read or written.

journal/bug-used-table-has-no-snapshot-lease.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

PAUSE_SECONDS = 15
RECURSIVE_QUERY = f"""
    WITH RECURSIVE contents AS (
        SELECT {"1"} AS id, 0 AS depth
        UNION ALL
        SELECT parcels.id, depth + 1 FROM contents JOIN parcels
            ON parcels.parent_id = contents.id WHERE depth < 3)
    SELECT count(*) FROM (SELECT pg_sleep(CASE id WHEN 10 THEN {PAUSE_SECONDS} ELSE 0 END)
        FROM contents OFFSET 0)"""


def run_recursive_query(session):
    return session.execute(RECURSIVE_QUERY).fetchone()[0]


def run_load(session):
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    with session.cursor().copy("COPY parcels (id) FROM STDIN") as copy:
        copy.write_row([-1])
    session.execute(f"SELECT pg_sleep({PAUSE_SECONDS})")
    return session.execute("SELECT count(*) FROM parcels").fetchone()[0]


@timing_dependent_bug
def test_used_table_has_no_snapshot_lease(create_cluster):
    cluster = create_cluster(masters=1)
    writer = cluster.open_connection()
    writer.execute("""
        CREATE TABLE parcels (id int PRIMARY KEY, parent_id int, scan_count int)
            WITH (history_window = '2s', tablets = 1);
        INSERT INTO parcels SELECT id, id / 10, 0 FROM generate_series(1, 50000) AS id""")
    writer.execute("ANALYZE parcels")

    def fetch_outcome(run_statements):
        try:
            return run_statements(cluster.open_connection())
        except psycopg.Error as error:
            return error.sqlstate

    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(fetch_outcome, function) for function in (run_recursive_query, run_load)
        ]
        while not all(future.done() for future in futures):
            writer.execute("UPDATE parcels SET scan_count = scan_count + 1 WHERE id <= 20000")
            writer.execute("SELECT pg_sleep(0.1)")
    assert_equal([1111, 50001], [future.result() for future in futures])

"""A REPEATABLE READ transaction that begins while `nyala restore` loads rows later reads a part of
the restored table.

journal/bug-restored-table-is-partial-at-earlier-snapshot.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 2_000_000


@timing_dependent_bug
def test_restored_table_is_partial_at_earlier_snapshot(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.execute("CREATE TABLE regions (id int PRIMARY KEY)")
    session.execute("CREATE TABLE shipments (id int PRIMARY KEY, note text)")
    session.execute(
        f"INSERT INTO shipments SELECT id, md5(id::text) FROM generate_series(1, {ROW_COUNT}) id"
    )
    backup_directory = cluster.scratch_directory / "backup"
    cluster.run_command("backup", backup_directory)
    session.execute("DROP TABLE shipments")
    readers = [cluster.open_connection() for _ in range(25)]
    restore = ThreadPoolExecutor().submit(
        cluster.run_command, "restore", backup_directory, "shipments"
    )
    for reader in readers:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute("SELECT count(*) FROM regions")
        time.sleep(0 if restore.done() else 0.15)
    restore.result()
    results = []
    for reader in readers:
        try:
            results.append(reader.execute("SELECT count(*) FROM shipments").fetchone()[0])
        except psycopg.Error as error:
            results.append(error.sqlstate)
    print(results)
    assert_equal(
        [], [result for result in results if isinstance(result, int) and 0 < result < ROW_COUNT]
    )

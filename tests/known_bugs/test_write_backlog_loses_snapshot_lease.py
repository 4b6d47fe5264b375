"""A REPEATABLE READ transaction loses its snapshot (72000) because another session's write waits on
the tablet.

journal/bug-write-backlog-loses-snapshot-lease.md has the cause.
"""

import os
import random
import threading

import nyala
import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 600_000
UPDATED_ROW_COUNT = 14_000


@timing_dependent_bug
def test_write_backlog_loses_snapshot_lease(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit="256MiB"
    )
    writer = cluster.open_connection()
    writer.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text, photo bytea) "
        "WITH (tablets = 1, history_window = '8s')"
    )
    for first_id in range(0, ROW_COUNT, 50_000):
        writer.execute(
            "INSERT INTO notes SELECT g, repeat(md5(g::text), 32) "
            f"FROM generate_series({first_id}, {first_id + 49_999}) g"
        )
    table = nyala.connect(cluster.directory, timeout_seconds=200).open_table("notes")
    photo = os.urandom(4_000_000)
    delayed_write = threading.Timer(1, table.upsert, [{"id": [-1], "photo": [photo]}])
    ids = random.Random(1).sample(range(ROW_COUNT), UPDATED_ROW_COUNT)

    reader = cluster.open_connection()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    expected = reader.execute("SELECT count(*) FROM notes").fetchone()
    delayed_write.start()
    writer.execute("SET nyala.commit_timeout = '200s'")
    writer.execute(
        "UPDATE notes SET body = body || 'x' FROM unnest(%s::int[]) AS u (id)"
        " WHERE notes.id = u.id",
        [ids],
    )
    delayed_write.join()
    writer.execute("INSERT INTO notes VALUES (-2)")
    try:
        assert_equal(expected, reader.execute("SELECT count(*) FROM notes").fetchone())
        return
    except psycopg.Error as error:
        assert_equal(expected, f"{error.sqlstate} {error.diag.message_primary}")

"""A role that can read one table moves cluster time ahead without bound, which expires the leases,
history and retry records of every table.

journal/bug-future-reads-advance-cluster-time.md has the cause.
"""

import multiprocessing
import sys
import time
from contextlib import suppress

import nyala
import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

UNITS_PER_SECOND = 1024 * 10**6
STEP_SECONDS = 0.45
CHECKS_RESEND = "--resend" in sys.argv
ROW_COUNT = 40_000  # 40 MB, which exceeds what a cursor prefetches.


def get_cluster_time(session):
    session.execute("RESET nyala.snapshot_timestamp; SELECT * FROM public_table")
    return int(session.execute("SHOW nyala.last_snapshot_timestamp").fetchone()[0])


def read_future_snapshots(session, read_count):
    timestamp = get_cluster_time(session)
    for _ in range(read_count):
        timestamp += int(STEP_SECONDS * UNITS_PER_SECOND)
        setting = timestamp
        try:
            session.execute(f"SET nyala.snapshot_timestamp = {setting}; SELECT * FROM public_table")
        except psycopg.Error:
            return  # A refusal is the right behavior.


def read_future_snapshots_natively(directory, next_timestamp, end_timestamp):
    """Several processes share `next_timestamp`, so that their reads share the servers' syncs."""
    table = nyala.connect(directory).open_table("counters")
    while (timestamp := next_timestamp.value) < end_timestamp:
        next_timestamp.value = timestamp + UNITS_PER_SECOND // 2
        try:
            table.scan(timestamp=timestamp).read_all()
        except nyala.Error as error:
            with suppress(IndexError):
                next_timestamp.value = int(str(error).split("limit=")[1])


@timing_dependent_bug
def test_future_reads_advance_cluster_time(create_cluster):
    cluster = create_cluster(masters=1, memory_limit="512MiB")
    owner, analyst = cluster.open_connection(), cluster.open_connection()
    owner.execute("CREATE TABLE public_table (id int PRIMARY KEY) WITH (tablets = 1)")
    owner.execute("CREATE TABLE counters (id int PRIMARY KEY, total int) WITH (tablets = 1)")
    owner.execute("CREATE TABLE documents (id int PRIMARY KEY, body text) WITH (tablets = 1)")
    owner.execute(
        "INSERT INTO documents SELECT id, repeat(md5(id::text), 32)"
        f" FROM generate_series(1, {ROW_COUNT}) AS id"
    )
    owner.execute("CREATE ROLE analyst; GRANT SELECT ON public_table TO analyst")
    analyst.execute("SET SESSION AUTHORIZATION analyst")
    counters = nyala.connect(cluster.directory).open_table("counters")

    def send_increment():
        counters.create_writer(7).upsert([{"id": 1, "total": 1}], increment="total", sequence=1)

    send_increment()
    cursor_session = cluster.open_connection(autocommit=False)
    cursor_session.execute("DECLARE stream CURSOR FOR SELECT * FROM documents")
    time.sleep(17)  # The gateway leases the snapshot after a quarter of the history window.

    read_future_snapshots(analyst, 2_000)
    lead_seconds = round(get_cluster_time(analyst) / UNITS_PER_SECOND - time.time())
    if CHECKS_RESEND and lead_seconds > 60:
        context = multiprocessing.get_context("spawn")
        next_timestamp = context.RawValue("q", get_cluster_time(analyst))
        end_timestamp = next_timestamp.value + int(7.2 * 86_400) * UNITS_PER_SECOND
        arguments = (cluster.directory, next_timestamp, end_timestamp)
        readers = [
            context.Process(target=read_future_snapshots_natively, args=arguments) for _ in range(3)
        ]
        for reader in readers:
            reader.start()
        for reader in readers:
            reader.join()
    print(
        f"cluster time is {get_cluster_time(analyst) / UNITS_PER_SECOND - time.time():.0f} s ahead"
    )

    owner.execute("UPDATE documents SET body = '' WHERE id = 1")
    try:
        cursor_result = len(cursor_session.execute("FETCH ALL FROM stream").fetchall())
    except psycopg.Error as error:
        cursor_result = error.sqlstate
    send_increment()
    (total,) = owner.execute("SELECT total FROM counters").fetchone()
    expected = {"is_lead_bounded": True, "cursor": ROW_COUNT, "total": 1}
    assert_equal(
        expected, {"is_lead_bounded": lead_seconds < 5, "cursor": cursor_result, "total": total}
    )

"""A running statement fails with 72000 on a table that it has already read, if its only scan is
repeated after more than history_window. docs/sql-queries.md says that the gateway leases the tables
that a statement has read.

journal/bug-rescan-of-single-scan-is-not-leased.md has the cause.
"""

import threading
import time

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement

QUERY = f"""
    SELECT t.id, pg_sleep(CASE n WHEN 2 THEN 20 ELSE 0 END)::text
    FROM generate_series(1, 4) n LEFT JOIN trucks t ON t.id = {1}
    WHERE n % 2 = 0"""


def update_truck(cluster, stop_event):
    with cluster.open_connection() as session:
        while not stop_event.is_set():
            session.execute("UPDATE trucks SET distance = distance + 1")
            time.sleep(0.02)


@timing_dependent_bug
def test_rescan_of_single_scan_is_not_leased(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE trucks (id int PRIMARY KEY, distance int) WITH (history_window = '2s')"
    )
    session.execute("INSERT INTO trucks SELECT n, 0 FROM generate_series(1, 3000) n")
    stop_event = threading.Event()
    writer = threading.Thread(target=update_truck, args=(cluster, stop_event))
    writer.start()
    outcome = try_statement(session, QUERY)
    stop_event.set()
    writer.join()
    assert_equal([(1, ""), (1, "")], outcome)

"""A read returns no rows although they were acknowledged before it began.

journal/bug-late-route-response-hides-added-range.md has the cause.
"""

import signal
import time
from contextlib import suppress

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 100


@timing_dependent_bug
def test_late_route_response_hides_added_range(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=2", masters=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE events (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)"
    )
    session.execute("SELECT nyala.add_range_partition('events', '1', '2')")
    table = nyala.connect(cluster.directory, timeout_seconds=2.5).open_table("events")
    table.scan().read_all()
    session.execute("SELECT nyala.drop_range_partition('events', '1', '2')")

    cluster.send_signal(signal.SIGSTOP, "master-0")
    with suppress(nyala.Error):
        table.scan().read_all()
    cluster.send_signal(signal.SIGCONT, "master-0")
    time.sleep(1)

    session.execute("SELECT nyala.add_range_partition('events', '2', '3')")
    session.execute(f"INSERT INTO events SELECT generate_series(1, {ROW_COUNT}), 2")
    assert_equal(ROW_COUNT, table.scan().read_all().num_rows)

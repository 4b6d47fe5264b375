"""A producer's Writer refuses to send a sequence again after that sequence has timed out.

journal/bug-writer-refuses-retry-of-own-sequence.md has the cause.
"""

import signal
from contextlib import suppress

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

TABLET_SERVERS = [f"tserver-{index}" for index in range(3)]


@timing_dependent_bug
def test_writer_refuses_retry_of_own_sequence(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE totals (id int PRIMARY KEY, total int) WITH (tablets = 1)")
    table = nyala.connect(cluster.directory, timeout_seconds=4).open_table("totals")
    writer = table.create_writer(9)
    writer.upsert({"id": [1], "total": [1]}, increment="total", sequence=1)
    cluster.send_signal(signal.SIGSTOP, *TABLET_SERVERS)
    with suppress(nyala.WriteError):
        writer.upsert({"id": [1], "total": [10]}, increment="total", sequence=2)
    cluster.send_signal(signal.SIGCONT, *TABLET_SERVERS)
    session.execute("TABLE totals")
    try:
        (writer).upsert({"id": [1], "total": [10]}, increment="total", sequence=2)
    except nyala.Error as error:
        print(error)
    assert_equal([(1, 11)], session.execute("TABLE totals").fetchall())

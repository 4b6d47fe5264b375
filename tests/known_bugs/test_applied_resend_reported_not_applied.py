"""A producer's resend of rows that were applied is reported as NOT_APPLIED during an outage.

journal/bug-applied-resend-reported-not-applied.md has the cause.
"""

import nyala
from known_bugs.marks import assert_equal, timing_dependent_bug

CLIENT_ID = 7


def send_increment(writer, sequence):
    """Returns the row's outcome, or None if the writer refuses the sequence."""
    try:
        result = writer.upsert([{"id": 1, "total": 1}], increment="total", sequence=sequence)
    except nyala.WriteError as error:
        print(f"sequence={sequence}: {error}")
        result = error.result
    except nyala.Error as error:
        print(f"sequence={sequence}: {error}")
        return None
    return nyala.RowOutcome(result.outcomes[0])


@timing_dependent_bug
def test_applied_resend_reported_not_applied(create_cluster):
    cluster = create_cluster(masters=1, memory_limit="512MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE counters (id int PRIMARY KEY, total int) WITH (tablets = 1)")
    table = nyala.connect(cluster.directory, timeout_seconds=5).open_table("counters")
    assert send_increment(table.create_writer(CLIENT_ID), 1) == nyala.RowOutcome.INSERTED

    cluster.kill_nodes("tserver-0", "tserver-1")
    restarted_writer = table.create_writer(CLIENT_ID)
    outcome = send_increment(restarted_writer, 1)
    cluster.start_nodes("tserver-0", "tserver-1")
    if outcome == nyala.RowOutcome.NOT_APPLIED and send_increment(restarted_writer, 1) is None:
        send_increment(restarted_writer, 2)
    assert_equal([(1,)], session.execute("SELECT total FROM counters").fetchall())

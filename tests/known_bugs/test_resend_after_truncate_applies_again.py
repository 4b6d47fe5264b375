"""A producer's resend applies a second time after TRUNCATE, so a removed increment returns.

journal/bug-resend-after-truncate-applies-again.md has the cause.
"""

from contextlib import suppress

import nyala
from known_bugs.marks import assert_equal, deterministic_bug


def send_increment(cluster):
    writer = nyala.connect(cluster.directory).open_table("totals").create_writer(7)
    writer.upsert({"id": [1], "total": [5]}, increment="total", sequence=1)


@deterministic_bug
def test_resend_after_truncate_applies_again(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE totals (id int PRIMARY KEY, total int)")
    send_increment(cluster)
    session.execute("TRUNCATE totals")
    with suppress(nyala.WriteError):  # OUTCOME_UNKNOWN is right too.
        send_increment(cluster)
    assert_equal([], session.execute("TABLE totals").fetchall())

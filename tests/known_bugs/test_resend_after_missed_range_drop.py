"""A resend that applies again after recovered masters have missed a range and its drop.

journal/bugs/open/resend-applies-again-after-missed-range-drop.md has the cause.
"""

from contextlib import suppress

import nyala
from known_bugs.marks import assert_equal, deterministic_bug
from process.cluster.test_lost_replicas import send_increment
from process.cluster.test_recovered_catalog import read_survivor_command, recover_masters

ADD_RANGE = "SELECT nyala.add_range_partition('totals', 0, 10)"


@deterministic_bug
def test_resend_applies_to_a_range_that_is_added_again(create_cluster):
    cluster = create_cluster(tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE totals (id int PRIMARY KEY, total int) PARTITION BY RANGE (id)")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute(ADD_RANGE)
    send_increment(cluster)
    session.execute("SELECT nyala.drop_range_partition('totals', 0, 10)")
    with recover_masters(cluster, command) as session:
        session.execute(ADD_RANGE)
        with suppress(nyala.WriteError):
            send_increment(cluster)
        assert_equal([], session.execute("TABLE totals").fetchall())

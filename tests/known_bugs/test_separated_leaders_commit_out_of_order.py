"""Leaders that cannot reach each other stamp the writes of independent clients by their own clocks.

journal/bug-independent-clients-commit-out-of-order.md has the cause.
"""

import os

import nyala
import pytest
from faults.network import FIRST_GROUP_ID, assign_group_ids, break_link
from faults.placement import get_server_names
from faults.preload import restart_with_clock_offset
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_separated_leaders_commit_out_of_order(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    names = ("fast", "slow")
    for name in names:
        cluster.open_connection().execute(
            f"CREATE TABLE {name} (id int PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
        )
    server_names = [get_server_names(cluster, name)[0] for name in names]
    assign_group_ids(cluster, *server_names)
    break_link(cluster, *server_names)
    original_group_id = os.getgid()
    try:
        os.setgid(FIRST_GROUP_ID)
        restart_with_clock_offset(cluster, server_names[0], 400)
    finally:
        os.setgid(original_group_id)
    fast, slow = (nyala.connect(cluster.directory).open_table(name) for name in names)
    for row_count in range(1, 50):
        fast.insert({"id": [row_count]})
        timestamp = slow.insert({"id": [row_count]}).commit_timestamp
        assert_equal(row_count, fast.scan(timestamp=timestamp).read_all().num_rows)

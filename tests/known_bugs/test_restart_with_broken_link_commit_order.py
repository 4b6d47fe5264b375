"""A server that restarts behind a rejecting link admits writes before it has found a relay.

journal/bug-restart-with-broken-link-commit-order.md has the cause.
"""

import os
import time

import nyala
import pytest
from faults.network import FIRST_GROUP_ID, assign_group_ids, break_link
from faults.placement import get_server_names
from faults.preload import restart_with_clock_offset
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_restart_behind_a_rejecting_link_keeps_the_commit_order(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE replicated (id int PRIMARY KEY) WITH (tablets = 3)")
    table_names = {}
    for name in (f"t{index}" for index in range(6)):
        session.execute(
            f"CREATE TABLE {name} (id int PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
        )
        table_names[get_server_names(cluster, name)[0]] = name
    server_names = ("tserver-0", "tserver-1")
    assign_group_ids(cluster, *server_names)
    break_link(cluster, *server_names, verdict="reject with tcp reset")
    fast, slow = (
        nyala.connect(cluster.directory).open_table(table_names[name]) for name in server_names
    )
    original_group_id = os.getgid()
    try:
        os.setgid(FIRST_GROUP_ID)
        restart_with_clock_offset(cluster, "tserver-0", 80)
        time.sleep(4)
        cluster.kill_nodes("tserver-1")
        os.setgid(FIRST_GROUP_ID + 1)
        cluster.start_nodes("tserver-1", wait=False)
    finally:
        os.setgid(original_group_id)
    for row_count in range(1, 50):
        fast.insert({"id": [row_count]})
        timestamp = slow.insert({"id": [row_count]}).commit_timestamp
        assert_equal(row_count, fast.scan(timestamp=timestamp).read_all().num_rows)

"""Two leaders that would need two relays to reach each other acknowledge no write.

journal/bugs/open/server-behind-two-relays-stops-writes.md has the cause.
"""

import time
from contextlib import suppress

import nyala
import pytest
from cluster_control import wait_until
from faults.network import break_link, drop_packets
from known_bugs.marks import assert_equal, timing_dependent_bug
from process.cluster.test_partitioned_commit_order import create_sole_voter_tables


def try_insert(table, key):
    """Returns the error code, if any."""
    try:
        table.insert({"id": [key]})
    except nyala.WriteError as error:
        return error.code
    return None


def try_open_table(cluster, name):
    with suppress(nyala.Error):
        return nyala.connect(cluster.directory, timeout_seconds=1).open_table(name)
    return None


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_server_behind_two_relays_stops_writes(create_cluster):
    cluster = create_cluster(tservers=3, masters=1)
    table_name, _ = create_sole_voter_tables(cluster)
    table = nyala.connect(cluster.directory, timeout_seconds=5).open_table(table_name)
    for name in ("tserver-0", "master-0"):
        break_link(cluster, "tserver-1", name)
    break_link(cluster, "tserver-0", "tserver-2")
    # The last reported floors last for 4 s.
    time.sleep(5)
    assert_equal(None, try_insert(table, 0))


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_packet_loss_at_another_leader_fails_no_write(create_cluster):
    cluster = create_cluster(tservers=3, masters=1)
    table_name, _ = create_sole_voter_tables(cluster)
    nyala.connect(cluster.directory).open_table(table_name).insert({"id": [0]})
    table = wait_until(lambda: try_open_table(cluster, table_name))
    for name in ("tserver-0", "tserver-2", "master-0"):
        for link in ((name, "tserver-1"), ("tserver-1", name)):
            drop_packets(cluster, *link, condition="numgen random mod 100 < 60")
    for key in range(1, 300):
        assert_equal(None, try_insert(table, key))
        time.sleep(0.1)

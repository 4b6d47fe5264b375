"""A running tablet refuses writes while the masters and half of the tablet servers are down.

journal/bugs/open/healthy-tablet-refuses-writes-without-masters.md has the cause.
"""

import time

import nyala
import pytest
from known_bugs.marks import assert_equal, timing_dependent_bug
from known_bugs.test_server_behind_two_relays_stops_writes import try_insert
from process.cluster.test_partitioned_commit_order import create_sole_voter_tables


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_single_voter_accepts_writes_without_masters(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    table_name, _ = create_sole_voter_tables(cluster)
    table = nyala.connect(cluster.directory, timeout_seconds=5).open_table(table_name)
    cluster.kill_nodes("master-0", "tserver-1")
    # The last lease lasts for 2 s.
    time.sleep(3)
    assert_equal(None, try_insert(table, 0))

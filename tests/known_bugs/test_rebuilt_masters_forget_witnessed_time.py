"""Masters that were rebuilt one at a time forget the clock of a stopped server.

journal/bug-rebuilt-masters-forget-witnessed-time.md has the cause.
"""

import nyala
import pytest
from cluster.test_partitioned_commit_order import create_sole_voter_tables
from faults.preload import restart_with_clock_offset
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_writes_stay_ordered_without_the_saved_time(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    first_name, second_name = create_sole_voter_tables(cluster)

    def insert_row(table_name):
        table = nyala.connect(cluster.directory, timeout_seconds=120).open_table(table_name)
        return table.insert({"id": [1]}).commit_timestamp

    cluster.kill_nodes("tserver-1", "gateway-0")
    restart_with_clock_offset(cluster, "tserver-0", 55_000)
    first_timestamp = insert_row(first_name)
    cluster.kill_nodes("tserver-0", "master-0")
    # A rebuilt master gets the catalog, but not this file.
    (cluster.directory / "master-0" / "witnessed-time").unlink()
    cluster.start_nodes("master-0", "tserver-1")
    assert_equal(True, insert_row(second_name) > first_timestamp)

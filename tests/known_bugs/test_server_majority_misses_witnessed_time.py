"""A server with the masters, and the other servers without them, write one after the other.

journal/bugs/open/server-majority-misses-witnessed-time.md has the cause.
"""

import nyala
import pytest
from faults.preload import CLOCK_OFFSET_SOURCE, preload_library
from known_bugs.marks import assert_equal, timing_dependent_bug
from process.cluster.checked_load import wait_until_healthy
from process.cluster.test_partitioned_commit_order import create_sole_voter_tables


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
@pytest.mark.parametrize(("first_index", "second_index"), [(0, 1), (1, 0)])
def test_disjoint_sets_of_processes_commit_in_order(create_cluster, first_index, second_index):
    cluster = create_cluster(tservers=3, masters=1)
    tables = [
        nyala.connect(cluster.directory).open_table(name)
        for name in create_sole_voter_tables(cluster)
    ]
    # Only servers with Raft peers start without the masters.
    cluster.open_connection().execute("CREATE TABLE replicated (id int PRIMARY KEY)")
    wait_until_healthy(cluster)
    for table in tables:
        table.insert({"id": [0]})
    node_sets = [("master-0", "tserver-0"), ("tserver-1", "tserver-2")]

    def commit_alone(index):
        cluster.kill_nodes(*cluster.list_node_names())
        cluster.start_nodes(*node_sets[index], wait=False)
        return tables[index].insert({"id": [1]}).commit_timestamp

    with preload_library(cluster, "#define OFFSET_MS 55000" + CLOCK_OFFSET_SOURCE):
        first_timestamp = commit_alone(first_index)
    assert_equal(True, commit_alone(second_index) > first_timestamp)

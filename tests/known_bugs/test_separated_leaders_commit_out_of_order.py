"""Both sides write if the masters' side counts too few of the servers that are cut off.

journal/bugs/open/separated-leaders-commit-out-of-order.md has the cause.
"""

import pytest
from faults.network import break_link
from faults.preload import restart_with_clock_offset
from known_bugs.marks import assert_equal, timing_dependent_bug
from process.cluster.test_partitioned_commit_order import (
    RESET,
    add_witnesses_to_minority,
    count_reversed_pairs,
    create_sole_voter_tables,
    open_with_own_clients,
    use_group_id,
)


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_separated_leaders_commit_out_of_order(create_cluster):
    cluster = create_cluster(tservers=3, masters=1)
    fast, slow = open_with_own_clients(cluster, create_sole_voter_tables(cluster))
    for first_name in ("tserver-0", "master-0"):
        for second_name in ("tserver-1", "tserver-2"):
            break_link(cluster, first_name, second_name, verdict=RESET)
    with use_group_id(0):
        restart_with_clock_offset(cluster, "tserver-0", 400)
    assert_equal(0, count_reversed_pairs(fast, slow))


@timing_dependent_bug
@pytest.mark.usefixtures("network_namespace")
def test_a_new_leading_master_knows_the_former_witnesses(create_cluster):
    cluster, _, (fast, slow) = add_witnesses_to_minority(create_cluster)
    with use_group_id(0):
        cluster.restart_nodes("master-0")
        cluster.kill_nodes("tserver-3", "tserver-4")
        restart_with_clock_offset(cluster, "tserver-0", 5000)
    assert_equal(0, count_reversed_pairs(fast, slow))

"""The procedure "Replace a master" leaves a cluster of one master without a leader.

journal/bug-sole-master-cannot-be-replaced.md has the cause.
"""

import time

from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_sole_master_cannot_be_replaced(create_cluster):
    master_count = 1
    cluster = create_cluster(masters=master_count, gateways=0)
    old_address = cluster.get_node("master-0")["address"]
    cluster.run_command("cluster", "start", "--masters", master_count + 1)
    print(cluster.run_command("master", "remove", old_address, check=False).stderr)
    cluster.stop_nodes("master-0")
    time.sleep(2)
    print(cluster.run_command("master", "remove", old_address, check=False).stderr)
    assert_equal(
        {"has_leader": True},
        {"has_leader": cluster.run_command("status", check=False).returncode == 0},
    )

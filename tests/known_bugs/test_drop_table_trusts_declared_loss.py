"""A running server that was declared lost acknowledges writes to a dropped table."""

import nyala
from cluster.checked_load import get_cluster_status
from cluster_control import wait_until
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_drop_table_trusts_declared_loss(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=4", masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
    cluster.start_cluster(tservers=2)
    table = nyala.connect(cluster.directory, timeout_seconds=5).open_table("t")
    table.insert({"id": [1]})
    address = cluster.get_node("tserver-0")["address"]
    cluster.pause_nodes("tserver-0")
    try:
        cluster.run_command("server", "decommission", "--no-wait", address)
        wait_until(
            lambda: not all(server["is_live"] for server in get_cluster_status(cluster)["servers"])
        )
        session.execute("DROP TABLE t")
        cluster.kill_nodes("master-0")
    finally:
        cluster.resume_nodes("tserver-0")
    try:
        table.insert({"id": [2]})
        outcome = "acknowledged"
    except nyala.Error:
        outcome = "refused"
    assert_equal("refused", outcome)

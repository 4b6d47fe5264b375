"""Rows that a surviving tablet server has are lost, because the surviving master missed their DDL.

journal/bugs/open/missed-tablets-without-majority.md has the cause.
"""

from cluster_control import wait_until
from known_bugs.marks import assert_equal, deterministic_bug
from process.cluster.test_recovered_catalog import read_survivor_command, start_recovery


@deterministic_bug
def test_recovery_finds_no_survivor_of_a_missed_rewrite(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=1", memory_limit="256MiB")
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY, speed int) WITH (tablets = 1)")
    session.execute("INSERT INTO trucks VALUES (1, 1)")
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    session.execute("ALTER TABLE trucks ALTER speed SET NOT NULL")
    # Every replica then has the rewritten row, and the former tablet is deleted.
    cluster.run_command("check")
    wait_until(lambda: len(list(cluster.directory.glob("tserver-1/replicas-*/replicas/*"))) == 1)
    cluster.kill_nodes("tserver-0", "tserver-2")

    def find_tablet_outcome():
        output = cluster.run_command("recover", "--accept-data-loss", check=False).stdout
        return output.partition("of trucks: ")[2].partition("\n")[0]

    with start_recovery(cluster, command) as survivor:
        try:
            outcome = wait_until(find_tablet_outcome, timeout=60)
        finally:
            survivor.kill()
    assert_equal(f"survives on {cluster.get_node('tserver-1')['address']}", outcome)

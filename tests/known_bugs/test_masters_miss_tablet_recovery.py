"""See journal/bug-abandoned-unknown-servers-return.md."""

from cluster.checked_load import get_cluster_status, wait_until_healthy
from cluster.test_recovered_catalog import read_survivor_command, start_recovery
from cluster_control import poll_until, wait_until
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_recovered_masters_adopt_a_missed_recovery_of_a_tablet(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=1")
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)")
    wait_until_healthy(cluster)
    cluster.kill_nodes("tserver-0")
    for order_id in range(100):
        session.execute("INSERT INTO orders VALUES (%s)", [order_id])
    # The recorded membership index passes the end of the surviving replica's log.
    lost_names = ("tserver-1", "tserver-2")
    for name in lost_names:
        address = cluster.get_node(name)["address"]
        cluster.run_command("server", "maintenance", "--no-wait", address)
        wait_until(
            lambda address=address: any(
                server["leader_count"] and server["address"] != address
                for server in get_cluster_status(cluster)["servers"]
            )
        )
        cluster.run_command("server", "activate", address)
    command = read_survivor_command(cluster)
    cluster.kill_nodes("master-1", *lost_names)
    cluster.start_nodes("tserver-0")
    wait_until(lambda: "Recovered" in cluster.run_command("recover", "--accept-data-loss").stdout)
    cluster.start_nodes(*lost_names)
    wait_until_healthy(cluster)
    with start_recovery(cluster, command) as survivor:
        try:
            is_available = poll_until(
                lambda: get_cluster_status(cluster)["health"]["unavailable_count"] == 0, timeout=10
            )
        finally:
            survivor.kill()
    assert_equal(True, is_available)

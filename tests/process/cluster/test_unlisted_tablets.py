"""`nyala recover` finds the tablets of DDL that the surviving master has missed."""

import nyala
import psycopg
import pytest
from cluster_control import wait_until
from process.cluster.test_recovered_catalog import (
    ADD_TRIPS_PARTITION,
    adopt_tablets,
    connect_to_new_gateway,
    read_survivor_command,
    start_recovery,
)
from sql.statements import try_statement


def test_no_scan_omits_a_missed_range_whose_server_is_unknown(create_cluster):
    cluster = create_cluster(tservers=4, memory_limit="256MiB")
    cluster.run_command("server", "decommission", cluster.get_node("tserver-3")["address"])
    cluster.stop_nodes("tserver-3")
    session = cluster.open_connection()
    cluster.stop_nodes("master-0")
    session.execute(
        "CREATE TABLE trips (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day) "
        "WITH (tablets = 8, replication_factor = 1)"
    )
    cluster.start_nodes("master-0")
    command = read_survivor_command(cluster)
    cluster.stop_nodes("master-1")
    # With an empty disk, it registers as a new server.
    cluster.wipe_node("tserver-3")
    cluster.start_nodes("tserver-3")
    session.execute(ADD_TRIPS_PARTITION)
    session.execute("INSERT INTO trips SELECT day, day FROM generate_series(0, 99) day")
    cluster.stop_nodes("tserver-3")
    with start_recovery(cluster, command) as survivor:
        try:
            session = connect_to_new_gateway(cluster)
            with pytest.raises(psycopg.Error, match="run `nyala recover`"):
                session.execute("SELECT count(*) FROM trips")
            plan = cluster.run_command("recover", check=False)
            assert plan.returncode != 0
            assert "which stay in no table" in plan.stdout
            cluster.start_nodes("tserver-3", wait=False)
            wait_until(lambda: "8 tablets" in cluster.run_command("recover", check=False).stdout)
            assert "Table trips: gets 8 tablets in 1 ranges" in adopt_tablets(cluster)
            wait_until(lambda: try_statement(session, "SELECT count(*) FROM trips") == [(100,)], 60)
        finally:
            survivor.kill()


def test_a_missed_rewrite_is_restarted_from_its_survivor(create_cluster):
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
    outcome = f"of no table: survives on {cluster.get_node('tserver-1')['address']}"
    with start_recovery(cluster, command) as survivor:
        try:
            wait_until(lambda: outcome in cluster.run_command("recover", check=False).stdout, 60)
            assert "Table trucks: gets 1 tablets" in adopt_tablets(cluster)
            rows = nyala.connect(cluster.directory).open_table("trucks").scan().read_all()
            assert rows.to_pylist() == [{"id": 1, "speed": 1}]
        finally:
            survivor.kill()

"""A gateway that knows no tablet asks servers, and DDL after its eviction depends on those."""

from contextlib import closing, suppress
from threading import Timer

import psycopg
import pytest
from cluster_control import wait_until
from faults.network import assign_group_ids, drop_packets, restore_links
from process.cluster.checked_load import get_cluster_status
from sql.proxied_gateway import ProxiedGateway
from sql.statements import try_statement

# An eviction and its fence take 5 to 6 seconds.
CANCELLATION_DELAY_SECONDS = 9


def test_ddl_waits_for_a_server_that_the_gateway_asks(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE ROLE contractor LOGIN PASSWORD 'secret'")
    with closing(ProxiedGateway(cluster, tmp_path)) as gateway:
        gateway.proxy.is_blocked = True
        cluster.start_cluster(tservers=3)
        cluster.pause_nodes("tserver-0")
        try:
            Timer(CANCELLATION_DELAY_SECONDS, session.cancel).start()
            assert try_statement(session, "DROP ROLE contractor") == "40003"
        finally:
            cluster.resume_nodes("tserver-0")
        session.execute("DROP ROLE IF EXISTS contractor")
        with pytest.raises(psycopg.OperationalError, match="has applied all DDL"):
            gateway.open_connection(user="contractor", password="secret")


def test_fence_reaches_a_server_without_heartbeats(network_namespace, create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    assign_group_ids(cluster, "tserver-0")
    session = cluster.open_connection()
    session.execute("CREATE ROLE contractor LOGIN PASSWORD 'secret'")
    with closing(ProxiedGateway(cluster, tmp_path)) as gateway:
        gateway.proxy.is_blocked = True
        drop_packets(cluster, "tserver-0", "master-0")
        assert try_statement(session, "DROP ROLE contractor") == "DROP ROLE"
        with pytest.raises(psycopg.OperationalError, match="It has missed DDL"):
            gateway.open_connection(user="contractor", password="secret")
        restore_links()


def test_gateway_with_a_table_releases_its_servers(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
    address = cluster.get_node("tserver-0")["address"]
    server_file = cluster.directory / "gateway-0" / "data" / "nyala_tables" / "servers"

    def has_released_server():
        with suppress(FileNotFoundError):
            return address not in server_file.read_text()

    wait_until(has_released_server, timeout=30)
    cluster.start_cluster(tservers=2)
    cluster.run_command("server", "decommission", address)
    cluster.kill_nodes("tserver-0", "gateway-0")
    cluster.run_command("server", "maintenance", "--no-wait", address)
    cluster.start_nodes("gateway-0")
    assert try_statement(cluster.open_connection(), "CREATE ROLE analyst") == "CREATE ROLE"


def test_another_master_relays_the_fence(network_namespace, create_cluster):
    cluster = create_cluster(tservers=1, gateways=2)
    master_names = cluster.list_node_names("master")
    assign_group_ids(cluster, "tserver-0", *master_names)
    session = cluster.open_connection("gateway-0")
    session.execute("CREATE ROLE contractor")
    cluster.kill_nodes("gateway-1")
    status = get_cluster_status(cluster)
    members = [master["member"] for master in status["masters"]]
    [leader] = (member for member in members if member["server_id"] == status["leader_id"])
    for name in master_names:
        if cluster.get_node(name)["address"] == leader["address"]:
            drop_packets(cluster, name, "tserver-0")
        drop_packets(cluster, "tserver-0", name)
    assert try_statement(session, "DROP ROLE contractor") == "DROP ROLE"
    restore_links()

"""A gateway that knows no tablet has tablet servers confirm its generation."""

from contextlib import closing

import psycopg
import pytest
from faults.network import assign_group_ids, drop_packets, restore_links
from process.cluster.checked_load import get_cluster_status
from sql.proxied_gateway import ProxiedGateway
from sql.statements import try_statement


def test_a_server_that_missed_the_fence_confirms_no_login(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE ROLE contractor LOGIN PASSWORD 'secret'")
    with closing(ProxiedGateway(cluster, tmp_path)) as gateway:
        gateway.proxy.is_blocked = True
        cluster.start_cluster(tservers=3)
        gateway.open_connection(user="contractor", password="secret").close()
        cluster.pause_nodes("tserver-0")
        try:
            session.execute("DROP ROLE contractor")
            cluster.kill_nodes("master-0")
        finally:
            cluster.resume_nodes("tserver-0")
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

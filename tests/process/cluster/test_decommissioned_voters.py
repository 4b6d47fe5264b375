"""Decommissioning the voters of the timestamp tablet."""

import time
from concurrent.futures import ThreadPoolExecutor


def test_decommissioned_servers_that_fall_unresponsive_at_once_stop_no_write(create_cluster):
    cluster = create_cluster(
        "--master-flag=--replication-factor=1",
        "--master-flag=--balance-delay-seconds=3600",
        masters=1,
        tservers=6,
    )
    session = cluster.open_connection()
    addresses = {
        name: cluster.get_node(name)["address"] for name in cluster.list_node_names("tserver")[2:]
    }
    session.execute("CREATE TABLE other (id int PRIMARY KEY) WITH (tablets = 6)")
    for address in addresses.values():
        cluster.run_command("server", "maintenance", "--no-wait", address)
    session.execute("CREATE TABLE notes (id int PRIMARY KEY) WITH (tablets = 1)")
    for address in addresses.values():
        cluster.run_command("server", "activate", address)
    silent_name, *removed_names = addresses
    cluster.pause_nodes(silent_name)
    time.sleep(7)

    def remove_server(name):
        cluster.run_command("server", "decommission", addresses[name])
        cluster.pause_nodes(name)

    with ThreadPoolExecutor() as executor:
        list(executor.map(remove_server, removed_names))
    time.sleep(8)
    session.execute("SET statement_timeout = '10s'")
    assert session.execute("INSERT INTO notes VALUES (1)").rowcount == 1

"""Restores, copies and removals while a server that may still run is silent."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import nyala
import pytest
from cluster_control import poll_until, wait_until
from faults.disks import restore_images, save_images
from faults.network import assign_group_ids, break_link, restore_links
from process.cluster.checked_load import get_cluster_status


def create_single_replica_cluster(create_cluster, tserver_count=3):
    """The first tablet server has the only replica of `orders`, with one row."""
    cluster = create_cluster(
        "--master-flag=--balance-delay-seconds=3600",
        "--master-flag=--repair-grace-seconds=1",
        "--master-flag=--replication-factor=1",
        masters=1,
        tservers=1,
    )
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)")
        session.execute("INSERT INTO orders VALUES (1)")
    cluster.start_cluster(tservers=tserver_count)
    return cluster


@pytest.fixture
def single_replica_cluster(create_cluster):
    return create_single_replica_cluster(create_cluster)


def wait_for_log(cluster, name, text):
    path = cluster.directory / "logs" / f"{name}.log"
    wait_until(lambda: text in path.read_text())


def count_orders(cluster):
    orders = nyala.connect(cluster.directory, timeout_seconds=120).open_table("orders")
    return orders.scan().read_all().num_rows


def list_lost_tablets(cluster):
    return cluster.run_command("recover", check=False).stdout


def start_copy(cluster):
    """Runs a copy of tserver-0 in place of tserver-3, which is no timestamp voter."""
    cluster.wipe_node("tserver-3")
    cluster.save_disk("tserver-0", cluster.directory / "tserver-3")
    cluster.start_nodes("tserver-3", wait=False)
    wait_for_log(cluster, "tserver-3", "may be a copy")


def test_a_restored_master_waits_for_most_timestamp_voters(create_cluster, runtime_directory):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE SEQUENCE numbers")
    cluster.kill_nodes("tserver-2", "master-0")
    save_images(cluster, "master-0")
    cluster.start_nodes("master-0")
    session.execute("SELECT nextval('numbers') FROM generate_series(1, 5000)")
    cluster.kill_nodes("tserver-0", "tserver-1")
    restore_images(cluster, "master-0")
    shutil.rmtree(runtime_directory)
    cluster.start_nodes("master-0", "tserver-2", wait=False)
    wait_for_log(cluster, "master-0", "waiting for the tablet servers at")
    assert "is waiting for the catalog" in cluster.run_command("trust-disk", check=False).stdout
    cluster.start_nodes("tserver-0", wait=False)
    wait_for_log(cluster, "master-0", "the disk is older than what this master has reported")


def test_a_restored_master_detects_a_change_that_only_a_newer_server_saw(
    create_cluster, runtime_directory
):
    cluster = create_cluster("--master-flag=--replication-factor=1", masters=1, tservers=1)
    cluster.kill_nodes("master-0")
    save_images(cluster, "master-0")
    cluster.start_cluster(tservers=2)
    cluster.run_command("server", "decommission", cluster.get_node("tserver-0")["address"])
    cluster.kill_nodes("tserver-0")
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    cluster.kill_nodes("tserver-1", "gateway-0")
    restore_images(cluster, "master-0")
    shutil.rmtree(runtime_directory)
    cluster.start_nodes("master-0", "tserver-0", wait=False)
    wait_for_log(cluster, "master-0", "the disk is older than what this master has reported")


def test_a_power_loss_needs_no_server_that_is_no_voter(create_cluster, runtime_directory):
    cluster = create_single_replica_cluster(create_cluster)
    names = cluster.list_node_names()
    cluster.start_cluster(tservers=4)
    cluster.stop_cluster()
    shutil.rmtree(runtime_directory)
    cluster.start_nodes(*names)
    assert count_orders(cluster) == 1


def test_the_operator_excuses_a_tablet_server_after_a_reboot(create_cluster, runtime_directory):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)")
        session.execute("INSERT INTO orders VALUES (1)")
    cluster.stop_cluster()
    shutil.rmtree(runtime_directory)
    cluster.start_nodes("master-0", "tserver-0", "tserver-1", wait=False)
    wait_for_log(cluster, "master-0", "or for `nyala trust-disk`")

    def trust_disks():
        cluster.run_command("trust-disk", "--accept-data-loss")
        return get_cluster_status(cluster)["health"]["unavailable_count"] == 0

    wait_until(trust_disks)
    assert count_orders(cluster) == 1


def test_the_copy_of_a_paused_single_voter_loses_none_of_its_writes(single_replica_cluster):
    cluster = single_replica_cluster
    cluster.start_cluster(tservers=4)
    orders = nyala.connect(cluster.directory, timeout_seconds=120).open_table("orders")
    orders.insert({"id": [2]})
    cluster.pause_nodes("tserver-0")
    try:
        start_copy(cluster)
        cluster.kill_nodes("master-0")
    finally:
        cluster.resume_nodes("tserver-0")
    orders.insert({"id": [3]})
    cluster.start_nodes("master-0", "tserver-3")
    assert count_orders(cluster) == 3


def test_the_operator_confirms_the_move_of_a_single_voter(
    runtime_directory, single_replica_cluster
):
    cluster = single_replica_cluster
    cluster.start_cluster(tservers=4)
    cluster.kill_nodes("tserver-0")
    shutil.rmtree(runtime_directory)
    start_copy(cluster)
    wait_until(
        lambda: "now votes" in cluster.run_command("trust-disk", "--accept-data-loss").stdout
    )
    assert count_orders(cluster) == 1


def test_a_drop_waits_for_a_paused_server_until_its_loss_is_accepted(single_replica_cluster):
    cluster = single_replica_cluster
    decommission = ("server", "decommission", cluster.get_node("tserver-0")["address"])
    session = cluster.open_connection()
    cluster.pause_nodes("tserver-0")
    with ThreadPoolExecutor() as executor:
        try:
            assert "It may still run" in cluster.run_command(*decommission, check=False).stderr
            executor.submit(session.execute, "DROP TABLE orders")
            wait_until(lambda: "removed by DDL" in list_lost_tablets(cluster))
            assert not poll_until(lambda: "No tablet" in list_lost_tablets(cluster), timeout=2)
            cluster.run_command(*decommission, "--accept-data-loss")
            wait_until(lambda: "No tablet" in list_lost_tablets(cluster))
        finally:
            cluster.kill_nodes("tserver-0")


def test_recover_refuses_to_abandon_running_servers(network_namespace, create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=1", masters=1)
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    assign_group_ids(cluster, "master-0", "tserver-0", "tserver-1", "tserver-2")
    for name in ("tserver-0", "tserver-1"):
        break_link(cluster, name, "master-0")
        break_link(cluster, name, "tserver-2")
    wait_until(lambda: "survives on" in list_lost_tablets(cluster))
    result = cluster.run_command("recover", "--accept-data-loss", check=False)
    assert "although the masters do not hear it" in result.stderr
    restore_links()


def test_decommissioning_a_lost_single_replica_returns(single_replica_cluster):
    cluster = single_replica_cluster
    decommission = ("server", "decommission", cluster.get_node("tserver-0")["address"])
    cluster.kill_nodes("tserver-0")
    result = cluster.run_command(*decommission, check=False)
    assert result.returncode != 0
    assert "It now counts as lost" in result.stderr
    cluster.run_command(*decommission, "--accept-data-loss")
    cluster.open_connection().execute("DROP TABLE orders")
    assert "holds no replicas" in cluster.run_command(*decommission).stdout


def test_decommissioning_needs_the_flag_to_give_up_the_timestamp_majority(create_cluster):
    cluster = create_single_replica_cluster(create_cluster, tserver_count=2)
    decommission = ("server", "decommission", cluster.get_node("tserver-1")["address"])
    cluster.kill_nodes("tserver-1")
    # Until the other voter of two has stopped leading, it can remove this one by itself.
    wait_until(
        lambda: "the timestamp tablet has no majority" in cluster.run_command("status").stdout
    )
    assert (
        "repeat with --accept-data-loss" in cluster.run_command(*decommission, check=False).stderr
    )
    assert "holds no replicas" in cluster.run_command(*decommission, "--accept-data-loss").stdout
    assert count_orders(cluster) == 1


def test_recover_replaces_the_timestamp_tablet(single_replica_cluster):
    cluster = single_replica_cluster
    cluster.kill_nodes("tserver-1")
    wait_until(lambda: "timestamp tablet" in cluster.run_command("check", check=False).stderr)
    cluster.kill_nodes("tserver-2")
    wait_until(lambda: "The timestamp tablet" in list_lost_tablets(cluster))
    assert "the timestamp tablet has no majority" in cluster.run_command("status").stdout
    cluster.run_command("recover", "--accept-data-loss")
    assert count_orders(cluster) == 1
    cluster.start_nodes("tserver-1", "tserver-2")
    wait_until(lambda: len(get_cluster_status(cluster)["timestamp_tablet"]["members"]) == 3)
    cluster.run_command("check")


def test_the_last_server_cannot_be_decommissioned(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=0)
    address = cluster.get_node("tserver-0")["address"]
    assert (
        "add one first"
        in cluster.run_command("server", "decommission", address, check=False).stderr
    )

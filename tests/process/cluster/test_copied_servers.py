"""Servers that can still acknowledge writes while they are copied or seem to be dead."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import nyala
import pytest
from cluster_control import poll_until, wait_until
from faults.copies import run_copy_at_same_address
from faults.disks import save_images
from faults.network import assign_group_ids, break_link, reject_connections, restore_links
from process.cluster.checked_load import get_cluster_status, wait_until_healthy
from process.cluster.test_unresponsive_servers import (
    count_orders,
    create_single_replica_cluster,
    list_lost_tablets,
    wait_for_log,
)


def write_to_dropped_table(cluster, exempt_names):
    """Decommissions tserver-0 behind a firewall, and drops its table.

    Returns whether a write is acknowledged after the drop has finished.
    """
    assign_group_ids(cluster, "master-0", *cluster.list_node_names("tserver"))
    session = cluster.open_connection()
    orders = nyala.connect(cluster.directory, timeout_seconds=20).open_table("orders")
    orders.insert({"id": [2]})
    reject_connections(cluster, "tserver-0", exempt_names)
    break_link(cluster, "master-0", "tserver-0", verdict="meta l4proto tcp reject with tcp reset")
    wait_until(lambda: "no replica survives" in list_lost_tablets(cluster))
    address = cluster.get_node("tserver-0")["address"]
    cluster.run_command("server", "decommission", "--no-wait", address)
    with ThreadPoolExecutor() as executor:
        drop = executor.submit(session.execute, "DROP TABLE orders")
        try:
            if not poll_until(drop.done, timeout=5) or drop.exception():
                return False
            return executor.submit(orders.insert, {"id": [3]}).exception() is None
        finally:
            restore_links()


def test_a_server_that_another_one_reaches_is_not_declared_lost(network_namespace, create_cluster):
    cluster = create_single_replica_cluster(create_cluster)
    assert not write_to_dropped_table(cluster, exempt_names=["tserver-1"])


@pytest.mark.parametrize("tserver_count", [2, 3])
def test_a_server_that_rejects_all_new_connections_serves_no_dropped_table(
    network_namespace, create_cluster, tserver_count
):
    cluster = create_single_replica_cluster(create_cluster, tserver_count)
    assert not write_to_dropped_table(cluster, exempt_names=[])


def test_a_copy_with_the_address_of_its_running_original_does_not_evict_it(
    create_cluster, free_addresses
):
    cluster = create_single_replica_cluster(create_cluster)
    orders = nyala.connect(cluster.directory, timeout_seconds=120).open_table("orders")
    cluster.pause_nodes("tserver-0")
    save_images(cluster, "tserver-0")
    cluster.resume_nodes("tserver-0")
    wait_until_healthy(cluster)
    with run_copy_at_same_address(cluster, "tserver-0", free_addresses[0]) as wait_for_copy_log:
        wait_for_copy_log("serving", "waiting for the end of another process")
        orders.insert({"id": [2]})
        wait_for_copy_log("serving")
    cluster.restart_nodes("tserver-0")
    assert count_orders(cluster) == 2


@contextmanager
def resume_original_beside_copy(cluster, listen_address):
    """Lets a copy register while tserver-0 is paused, and resumes that without the master."""

    def is_copy_leading():
        servers = get_cluster_status(cluster)["servers"]
        return any(int(server["incarnation"]) == 2 and server["leader_count"] for server in servers)

    cluster.pause_nodes("tserver-0")
    save_images(cluster, "tserver-0")
    with run_copy_at_same_address(cluster, "tserver-0", listen_address) as wait_for_copy_log:
        wait_for_copy_log("serving")
        wait_until(is_copy_leading)
        cluster.kill_nodes("master-0")
        cluster.resume_nodes("tserver-0")
        yield


def test_a_paused_original_admits_no_write_after_its_copy_has_registered(
    create_cluster, free_addresses
):
    cluster = create_single_replica_cluster(create_cluster)
    orders = nyala.connect(cluster.directory, timeout_seconds=15).open_table("orders")
    orders.insert({"id": [2]})
    with resume_original_beside_copy(cluster, free_addresses[0]), pytest.raises(nyala.WriteError):
        orders.insert({"id": [3]})


def test_the_copy_of_the_only_timestamp_voter_waits_for_its_paused_original(
    create_cluster, free_addresses
):
    cluster = create_single_replica_cluster(create_cluster, tserver_count=1)
    orders = nyala.connect(cluster.directory, timeout_seconds=120).open_table("orders")
    cluster.pause_nodes("tserver-0")
    save_images(cluster, "tserver-0")
    with run_copy_at_same_address(cluster, "tserver-0", free_addresses[0]) as wait_for_copy_log:
        wait_for_copy_log("serving", "may be a copy")
        cluster.kill_nodes("master-0")
        cluster.resume_nodes("tserver-0")
        orders.insert({"id": [2]})
        cluster.start_nodes("master-0")
        assert count_orders(cluster) == 2


def test_a_copy_waits_while_its_original_runs_without_the_masters(
    network_namespace, create_cluster, free_addresses
):
    cluster = create_single_replica_cluster(create_cluster)
    assign_group_ids(cluster, "master-0", *cluster.list_node_names("tserver"))
    orders = nyala.connect(cluster.directory, timeout_seconds=120).open_table("orders")
    orders.insert({"id": [2]})
    break_link(cluster, "master-0", "tserver-0")
    cluster.pause_nodes("tserver-0")
    save_images(cluster, "tserver-0")
    cluster.resume_nodes("tserver-0")
    orders.insert({"id": [3]})
    wait_until(lambda: get_cluster_status(cluster)["health"]["unavailable_count"])
    with run_copy_at_same_address(cluster, "tserver-0", free_addresses[0]) as wait_for_copy_log:
        wait_for_copy_log("serving", "waiting for the end of another process")
    restore_links()
    cluster.restart_nodes("tserver-0")
    assert count_orders(cluster) == 3


def test_one_peer_does_not_admit_the_copies_of_a_majority(create_cluster):
    cluster = create_cluster("--master-flag=--balance-delay-seconds=3600", masters=1)
    originals, copies = ("tserver-0", "tserver-1"), ("tserver-3", "tserver-4")
    cluster.open_connection().execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)"
    )
    cluster.start_cluster(tservers=5)
    for copy in copies:
        cluster.run_command("server", "decommission", cluster.get_node(copy)["address"])
    wait_until_healthy(cluster)
    orders = nyala.connect(cluster.directory, timeout_seconds=120).open_table("orders")
    orders.insert({"id": [1]})
    cluster.kill_nodes("master-0", "gateway-0")
    cluster.pause_nodes(*originals)
    for original, copy in zip(originals, copies, strict=True):
        cluster.wipe_node(copy)
        cluster.save_disk(original, cluster.directory / copy)
    cluster.start_nodes(*copies, wait=False)
    for copy in copies:
        wait_for_log(cluster, copy, "cannot register with the masters")
    # A copy that has started sends its lineage to tserver-2 within this time.
    time.sleep(2)
    cluster.pause_nodes("tserver-2")
    cluster.resume_nodes(*originals)
    orders.insert({"id": [2]})
    cluster.resume_nodes("tserver-2")
    cluster.start_nodes("master-0")
    assert count_orders(cluster) == 2

"""The order of independent clients' writes on servers whose link drops or rejects packets."""

import contextlib
import os
import time

import nyala
import pytest
from cluster_control import wait_until
from faults.network import FIRST_GROUP_ID, assign_group_ids, break_link, drop_packets, restore_links
from faults.placement import get_server_names
from faults.preload import CLOCK_OFFSET_SOURCE, preload_library, restart_with_clock_offset
from process.cluster.checked_load import get_cluster_status

pytestmark = pytest.mark.usefixtures("network_namespace")

RESET = "reject with tcp reset"


@contextlib.contextmanager
def use_group_id(server_index):
    original_group_id = os.getgid()
    os.setgid(FIRST_GROUP_ID + server_index)
    try:
        yield
    finally:
        os.setgid(original_group_id)


def create_sole_voter_tables(cluster):
    """Returns the names of a table on tserver-0 and of one on tserver-1."""
    server_names = cluster.list_node_names("tserver")
    table_names = {}
    for name in (f"t{index}" for index in range(len(server_names))):
        cluster.open_connection().execute(
            f"CREATE TABLE {name} (id int PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
        )
        table_names[get_server_names(cluster, name)[0]] = name
    assign_group_ids(cluster, *server_names, "master-0")
    return table_names["tserver-0"], table_names["tserver-1"]


def open_with_own_clients(cluster, table_names):
    return [nyala.connect(cluster.directory).open_table(name) for name in table_names]


def try_open_table(cluster, name):
    with contextlib.suppress(nyala.Error):
        return nyala.connect(cluster.directory, timeout_seconds=1).open_table(name)
    return None


def count_reversed_pairs(first_table, second_table):
    return sum(
        first_table.insert({"id": [key]}).commit_timestamp
        >= second_table.insert({"id": [key]}).commit_timestamp
        for key in range(1, 50)
    )


@pytest.mark.parametrize("verdict", ["drop", RESET, "reject with icmp type host-unreachable"])
def test_restarts_behind_a_broken_link_keep_the_commit_order(create_cluster, verdict):
    cluster = create_cluster(tservers=2, masters=1)
    fast, slow = open_with_own_clients(cluster, create_sole_voter_tables(cluster))
    break_link(cluster, "tserver-0", "tserver-1", verdict=verdict)
    with use_group_id(0):
        restart_with_clock_offset(cluster, "tserver-0", 400)
    fast.insert({"id": [0]})
    cluster.kill_nodes("tserver-1")
    with use_group_id(1):
        cluster.start_nodes("tserver-1", wait=False)
    assert count_reversed_pairs(fast, slow) == 0


@pytest.mark.parametrize("verdict", ["drop", RESET])
def test_isolated_server_admits_no_write(create_cluster, verdict):
    cluster = create_cluster(tservers=3, masters=1)
    table_names = create_sole_voter_tables(cluster)
    fast, slow = open_with_own_clients(cluster, table_names)
    isolated = nyala.connect(cluster.directory, timeout_seconds=3).open_table(table_names[1])
    for name in ("tserver-0", "tserver-2", "master-0"):
        break_link(cluster, name, "tserver-1", verdict=verdict)
    with use_group_id(0):
        restart_with_clock_offset(cluster, "tserver-0", 400)
    fast.insert({"id": [0]})
    with pytest.raises(nyala.WriteError):
        isolated.insert({"id": [0]})
    restore_links()
    assert count_reversed_pairs(fast, slow) == 0


@pytest.mark.parametrize("verdict", ["drop", RESET])
def test_minority_with_the_master_admits_no_write(create_cluster, verdict):
    cluster = create_cluster(tservers=3, masters=1)
    table_names = create_sole_voter_tables(cluster)
    minority, majority = open_with_own_clients(cluster, table_names)
    refused = nyala.connect(cluster.directory, timeout_seconds=5).open_table(table_names[0])
    for first_name in ("tserver-0", "master-0"):
        for second_name in ("tserver-1", "tserver-2"):
            break_link(cluster, first_name, second_name, verdict=verdict)
    with use_group_id(0):
        restart_with_clock_offset(cluster, "tserver-0", 400)
    majority.insert({"id": [0]})
    with pytest.raises(nyala.WriteError):
        refused.insert({"id": [0]})
    restore_links()
    assert count_reversed_pairs(minority, majority) == 0


@pytest.mark.parametrize("restarts_master", [False, True])
def test_minority_with_added_servers_admits_no_write(create_cluster, restarts_master):
    cluster = create_cluster(tservers=3, masters=1)
    table_names = create_sole_voter_tables(cluster)
    minority, majority = open_with_own_clients(cluster, table_names)
    refused = nyala.connect(cluster.directory, timeout_seconds=10).open_table(table_names[0])
    for first_name in ("tserver-0", "master-0"):
        for second_name in ("tserver-1", "tserver-2"):
            break_link(cluster, first_name, second_name)
    wait_until(lambda: get_cluster_status(cluster)["health"]["unavailable_count"] >= 2)
    with use_group_id(0):
        cluster.start_cluster(tservers=5)
        if restarts_master:
            cluster.restart_nodes("master-0")
        restart_with_clock_offset(cluster, "tserver-0", 5000)
    majority.insert({"id": [0]})
    with pytest.raises(nyala.WriteError):
        refused.insert({"id": [0]})
    restore_links()
    assert count_reversed_pairs(minority, majority) == 0


@pytest.mark.parametrize("has_master", [False, True])
def test_majorities_that_run_one_after_the_other_commit_in_order(create_cluster, has_master):
    cluster = create_cluster(tservers=3, masters=1)
    table_names = create_sole_voter_tables(cluster)
    first_table, second_table = open_with_own_clients(cluster, table_names)
    rejected = nyala.connect(cluster.directory, timeout_seconds=3).open_table(table_names[1])
    cluster.kill_nodes(*cluster.list_node_names("tserver"))
    with preload_library(cluster, "#define OFFSET_MS 55000" + CLOCK_OFFSET_SOURCE):
        cluster.start_nodes("tserver-0", "tserver-2", wait=False)
    first_timestamp = first_table.insert({"id": [1]}).commit_timestamp
    cluster.kill_nodes("tserver-0", "tserver-2", *([] if has_master else ["master-0"]))
    cluster.start_nodes("tserver-1", wait=False)
    with pytest.raises(nyala.WriteError):
        rejected.insert({"id": [0]})
    cluster.start_nodes("tserver-2", wait=False)
    assert second_table.insert({"id": [1]}).commit_timestamp > first_timestamp


def test_leaders_that_are_two_relays_apart_commit_in_order(create_cluster):
    cluster = create_cluster(tservers=3, masters=1)
    tables = open_with_own_clients(cluster, create_sole_voter_tables(cluster))
    for name in ("tserver-0", "master-0"):
        break_link(cluster, "tserver-1", name)
    break_link(cluster, "tserver-0", "tserver-2")
    assert count_reversed_pairs(*tables) == 0


def test_packet_loss_at_another_leader_fails_no_write(create_cluster):
    cluster = create_cluster(tservers=3, masters=1)
    table_name, _ = create_sole_voter_tables(cluster)
    nyala.connect(cluster.directory).open_table(table_name).insert({"id": [0]})
    table = wait_until(lambda: try_open_table(cluster, table_name))
    for name in ("tserver-0", "tserver-2", "master-0"):
        for link in ((name, "tserver-1"), ("tserver-1", name)):
            drop_packets(cluster, *link, condition="numgen random mod 100 < 60")
    for key in range(1, 300):
        table.insert({"id": [key]})
        time.sleep(0.1)
    assert table.scan().read_all().num_rows == 300

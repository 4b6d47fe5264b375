"""Histories with repeated queries, while every tablet server stalls again and again."""

import contextlib
import re
import time

import pytest
from cluster_control import fetch_page
from faults.network import assign_group_ids, break_link, drop_packets, restore_links

from history.checker import find_violations
from history.dashboard_schema import TABLE_SUFFIX
from history.faults import FaultDriver
from history.record import load_history
from history.workload import list_failed_requests, run_workload

FLAGS = ["--seed=1", "--dashboards", "--transactions", "--preloaded-rows=64"]
# For the gateways to start maintaining the results of the repeated queries.
STEADY_SECONDS = 3


def count_takeovers(cluster):
    status = cluster.get_status()
    pages = (
        fetch_page(node["http_address"], "/metrics", status["http_password"])[1]
        for node in status["nodes"]
        if node["role"] == "tserver"
    )
    return sum(float(re.search(r"\nnyala_raft_takeovers_total (\S+)", page)[1]) for page in pages)


@contextlib.contextmanager
def run_stalled_workload(cluster, record_path, *, allows_failures, stall_fraction=0.1):
    with run_workload(cluster, record_path, *FLAGS) as workload:
        driver = FaultDriver(cluster, workload, seed=1)
        with driver.stall_servers(stall_fraction):
            time.sleep(STEADY_SECONDS)
            yield workload, driver
            workload.wait_for_success()
            time.sleep(STEADY_SECONDS)
    assert driver.get_stall_count() > 0
    driver.check_convergence()
    history = load_history(record_path)
    assert find_violations(history) == []
    if not allows_failures:
        assert list_failed_requests(history) == []


@pytest.mark.parametrize(("server_count", "stall_fraction"), [(3, 0.3), (5, 0.1)])
def test_constant_stalls_fail_no_request(create_cluster, tmp_path, server_count, stall_fraction):
    cluster = create_cluster(tservers=server_count, gateways=2)
    path = tmp_path / "history.jsonl"
    with run_stalled_workload(cluster, path, allows_failures=False, stall_fraction=stall_fraction):
        time.sleep(3 * STEADY_SECONDS)
    assert count_takeovers(cluster) > 0


@pytest.mark.parametrize(
    "inject_fault",
    [
        FaultDriver.kill_minority,
        FaultDriver.pause_minority,
        FaultDriver.restart_servers,
        FaultDriver.replace_server,
        FaultDriver.split_tables,
    ],
    ids=lambda inject_fault: inject_fault.__name__,
)
def test_a_minority_fault_among_stalls_fails_no_request(create_cluster, tmp_path, inject_fault):
    cluster = create_cluster(tservers=4)
    path = tmp_path / "history.jsonl"
    with run_stalled_workload(cluster, path, allows_failures=False) as (_, driver):
        inject_fault(driver)


@pytest.mark.parametrize(
    "inject_fault",
    [
        FaultDriver.isolate_deposed_leaders,
        FaultDriver.kill_during_recovery,
        FaultDriver.kill_gateways_in_turn,
        FaultDriver.pause_gateways_in_turn,
    ],
    ids=lambda inject_fault: inject_fault.__name__,
)
def test_an_outage_among_stalls_violates_no_guarantee(create_cluster, tmp_path, inject_fault):
    cluster = create_cluster(gateways=2)
    path = tmp_path / "history.jsonl"
    with run_stalled_workload(cluster, path, allows_failures=True) as (_, driver):
        inject_fault(driver)


def test_repeated_queries_stay_exact_while_their_table_changes(create_cluster, tmp_path):
    cluster = create_cluster(gateways=2)
    path = tmp_path / "history.jsonl"
    with run_stalled_workload(cluster, path, allows_failures=True) as (workload, _):
        table = f"{workload.get_table_name()}_{TABLE_SUFFIX}"
        for statement in (
            f"ALTER TABLE {table} ADD COLUMN extra int DEFAULT 1",
            f"DROP INDEX {table}_depot",
            f"CREATE INDEX ON {table} (depot, region)",
            f"ALTER TABLE {table} DROP COLUMN extra",
        ):
            with cluster.open_connection() as connection:
                connection.execute(statement)
            workload.wait_for_success()
            time.sleep(STEADY_SECONDS / 2)


def isolate_from_servers(cluster, server, others):
    """The clients still reach it, so it can answer as a leader that has been replaced."""
    for other in others:
        break_link(cluster, server, other)


def drop_outgoing_connections(cluster, server, others):
    for other in others:
        drop_packets(cluster, server, other)


def isolate_from_gateways(cluster, server, others):
    drop_packets(cluster, "gateway-0", server)


def lose_packets(cluster, server, others):
    for source in [*others, "gateway-0"]:
        drop_packets(cluster, source, server, "numgen random mod 100 < 15")


@pytest.mark.usefixtures("network_namespace")
@pytest.mark.parametrize(
    "damage_links",
    [isolate_from_servers, drop_outgoing_connections, isolate_from_gateways, lose_packets],
    ids=lambda damage_links: damage_links.__name__,
)
def test_damaged_links_among_stalls_violate_no_guarantee(create_cluster, tmp_path, damage_links):
    cluster = create_cluster()
    servers = cluster.list_node_names("tserver")
    assign_group_ids(cluster, *servers)
    path = tmp_path / "history.jsonl"
    with run_stalled_workload(cluster, path, allows_failures=True) as (workload, _):
        for server in servers[:2]:
            damage_links(cluster, server, [other for other in servers if other != server])
            time.sleep(STEADY_SECONDS)
            restore_links()
            workload.wait_for_success()

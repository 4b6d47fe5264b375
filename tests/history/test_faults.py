"""Records and checks histories on real processes, under faults and administrative operations."""

import contextlib

import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from sql.proxied_gateway import ProxiedGateway

from history.backup import back_up_table, restore_table
from history.catalog_changer import CHANGE_KINDS
from history.checker import find_violations
from history.faults import MINORITY_FAULTS, OPERATIONS, OUTAGE_FAULTS, FaultDriver
from history.record import load_history
from history.workload import (
    DDL_PROBES,
    DEFAULT_CLIENTS,
    PARTITIONED_CLIENTS,
    list_failed_requests,
    run_workload,
)

DDL_FLAGS = ["--transactions", "--ddl-transactions", "--preloaded-rows=64"]
DDL_METHODS = ["swap", "reload", "setval", "revoke", "rename"]


def name_fault(inject_fault):
    return inject_fault.__name__


@pytest.fixture
def record_history(create_cluster, tmp_path):
    @contextlib.contextmanager
    def run_checked_workload(*flags, allows_failures, **cluster_options):
        cluster = create_cluster(**cluster_options)
        record_path = tmp_path / "history.jsonl"
        with run_workload(cluster, record_path, "--seed=1", *flags) as workload:
            driver = FaultDriver(cluster, workload, seed=1)
            yield cluster, workload, driver
        driver.check_convergence()
        history = load_history(record_path)
        assert find_violations(history) == []
        if not allows_failures:
            assert list_failed_requests(history) == []

    return run_checked_workload


@pytest.mark.parametrize(
    "inject_fault", [*MINORITY_FAULTS, *OPERATIONS, FaultDriver.replace_master], ids=name_fault
)
def test_a_minority_fault_or_an_operation_fails_no_request(record_history, inject_fault):
    with record_history(allows_failures=False) as (_, workload, driver):
        inject_fault(driver)
        workload.wait_for_success()


@pytest.mark.parametrize("inject_fault", OUTAGE_FAULTS, ids=name_fault)
def test_an_outage_violates_no_guarantee(record_history, inject_fault):
    with record_history("--transactions", allows_failures=True) as (_, workload, driver):
        inject_fault(driver)
        workload.wait_for_success()


def test_slewed_clocks_reverse_no_commits_on_servers_without_a_common_tablet(record_history):
    flag = "--replication-factor=1"
    with record_history(allows_failures=False, master_flag=flag) as (_, workload, driver):
        driver.slew_clocks()
        workload.wait_for_success()


def test_a_backup_and_its_restored_tables_are_one_snapshot(
    record_history, create_cluster, tmp_path
):
    """The table goes to a smaller cluster, and under another name back to the loaded one."""
    small_cluster = create_cluster(masters=1, tservers=1)
    with record_history(allows_failures=False) as (cluster, workload, _):
        table = workload.get_table_name()
        backup = back_up_table(cluster, table, tmp_path / "first")
        workload.append_event(backup)
        workload.append_event(restore_table(small_cluster, table, tmp_path / "first", backup))
        with small_cluster.open_connection() as connection:
            connection.execute(f"ALTER TABLE {table} RENAME TO restored")
        small_cluster.run_command("backup", tmp_path / "second", "restored")
        workload.append_event(restore_table(cluster, "restored", tmp_path / "second", backup))


def test_catalog_changes_violate_no_guarantee(record_history):
    flags = ["--change-catalog", "--history-window=10"]
    with record_history(*flags, allows_failures=True, gateways=2) as (_, workload, driver):
        for inject_fault in (FaultDriver.pause_minority, FaultDriver.restart_gateways):
            inject_fault(driver)
            workload.wait_for_catalog_changes(CHANGE_KINDS)
            workload.wait_for_success([*DEFAULT_CLIENTS, *PARTITIONED_CLIENTS])


def test_transactions_with_ddl_are_atomic_while_gateways_fail(record_history):
    with record_history(*DDL_FLAGS, allows_failures=True, gateways=2) as (_, workload, driver):
        for inject_fault in (FaultDriver.kill_gateways_in_turn, FaultDriver.pause_gateways_in_turn):
            inject_fault(driver)
            workload.wait_for_ddl_transactions(DDL_METHODS)
            workload.wait_for_success(DDL_PROBES)


def test_acknowledged_ddl_is_in_force_on_a_gateway_without_masters(create_cluster, tmp_path):
    cluster = create_cluster(masters=1)
    record_path = tmp_path / "history.jsonl"
    with contextlib.closing(ProxiedGateway(cluster, tmp_path / "gateway")) as gateway:
        ports = f"{conninfo_to_dict(cluster.get_dsn())['port']},{gateway.port}"
        dsn = make_conninfo(cluster.get_dsn(), host="127.0.0.1,127.0.0.1", port=ports)
        with run_workload(cluster, record_path, *DDL_FLAGS, f"--probe-dsn={dsn}") as workload:
            for _ in range(2):
                workload.wait_for_success(DDL_PROBES)
                gateway.proxy.is_blocked = True
                workload.wait_for_ddl_transactions(DDL_METHODS)
                gateway.proxy.is_blocked = False
            workload.wait_for_success(DDL_PROBES)
    assert find_violations(load_history(record_path)) == []

"""Records and checks a history on real processes under each fault."""

import pytest

from history.checker import find_violations
from history.faults import MINORITY_FAULTS, OUTAGE_FAULTS, FaultDriver
from history.record import load_history
from history.workload import DEFAULT_CLIENTS, run_workload


def name_fault(inject_fault):
    return inject_fault.__name__


@pytest.fixture
def record_history(create_cluster, tmp_path):
    def run_fault(inject_fault):
        cluster = create_cluster()
        record_path = tmp_path / "history.jsonl"
        with run_workload(cluster, record_path, "--seed=1") as workload:
            driver = FaultDriver(cluster, workload, seed=1)
            inject_fault(driver)
            workload.wait_for_success()
        driver.check_convergence()
        return load_history(record_path)

    return run_fault


def is_conflict(write):
    """A REPEATABLE READ transaction fails if another writer changed one of its rows."""
    return write.method == "repeatable_block" and "could not serialize" in write.error


@pytest.mark.parametrize("inject_fault", MINORITY_FAULTS, ids=name_fault)
def test_a_minority_fault_fails_no_request(record_history, inject_fault):
    history = record_history(inject_fault)
    assert find_violations(history) == []
    failed_reads = [read for read in history.reads if read.error and read.is_latest]
    failed_writes = [write for write in history.writes if write.error and not is_conflict(write)]
    assert [
        (operation.client, operation.method, operation.error)
        for operation in failed_reads + failed_writes
        if operation.client in DEFAULT_CLIENTS
    ] == []


@pytest.mark.parametrize("inject_fault", OUTAGE_FAULTS, ids=name_fault)
def test_an_outage_violates_no_guarantee(record_history, inject_fault):
    assert find_violations(record_history(inject_fault)) == []

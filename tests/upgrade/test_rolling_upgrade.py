"""Runs the previous release beside this one under checked load. See `make upgrade-test`."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import psycopg
import pytest
from cluster_control import BUILD_DIRECTORY, Cluster, wait_until
from history.checker import find_violations
from history.record import load_history
from history.test_faults import DDL_METHODS, list_failed_requests
from history.workload import NATIVE_CLIENTS, run_workload

PREVIOUS_BUILD_DIRECTORY = Path(os.environ.get("NYALA_PREVIOUS_BUILD", ""))
DDL_FLAG = "--ddl-transactions"
GROUP_DEFINITION = "CREATE ROLE analysts; ALTER ROLE analysts SET nyala.group_concurrency = 1"
HISTORY_QUERY = "SELECT * FROM nyala.read_query_history()"
pytestmark = pytest.mark.skipif(
    "NYALA_PREVIOUS_BUILD" not in os.environ, reason="run `make upgrade-test`"
)


def run_program(build_directory, *arguments, check=True):
    command = [build_directory / "bin/nyala", *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert not check or result.returncode == 0, result.stdout + result.stderr
    return result


def get_release(build_directory):
    return run_program(build_directory, "--version").stdout.split()[1]


def get_upgrade_status(cluster):
    return json.loads(cluster.run_command("upgrade", "status", "--json").stdout)


def list_releases(cluster):
    processes = get_upgrade_status(cluster)["processes"]
    return {process.get("version", {}).get("release") for process in processes}


@pytest.fixture
def previous_cluster(tmp_path):
    assert get_release(PREVIOUS_BUILD_DIRECTORY) != get_release(BUILD_DIRECTORY)
    cluster = Cluster(tmp_path / "cluster")
    flags = ["--dir", cluster.directory, "--memory-limit=1GiB", "--gateways=2"]
    try:
        run_program(PREVIOUS_BUILD_DIRECTORY, "cluster", "start", *flags)
        yield cluster
    finally:
        cluster.destroy_cluster()


@contextlib.contextmanager
def run_checked_workload(cluster, build_directory, record_path, *flags):
    """The native clients are those of `build_directory`."""
    with contextlib.ExitStack() as resources:
        with pytest.MonkeyPatch.context() as patch:
            patch.syspath_prepend(build_directory / "python")
            flags = ["--transactions", "--preloaded-rows=256", *flags]
            workload = resources.enter_context(run_workload(cluster, record_path, *flags))
        yield workload
    history = load_history(record_path)
    assert find_violations(history) == []
    # The restart of a gateway closes its sessions.
    assert [
        failure for failure in list_failed_requests(history) if failure[0] in NATIVE_CLIENTS
    ] == []


def install_release(cluster, build_directory, node_names, workloads):
    for name in node_names:
        cluster.stop_nodes(name)
        run_program(build_directory, "cluster", "start", "--dir", cluster.directory, "--node", name)
        for workload in workloads:
            workload.wait_for_success()
        workloads[0].wait_for_ddl_transactions(DDL_METHODS[:1])
    wait_until(lambda: list_releases(cluster) == {get_release(build_directory)})


def test_cluster_upgrades_and_rolls_back(previous_cluster, tmp_path):
    cluster = previous_cluster
    names = cluster.list_node_names()
    with (
        run_checked_workload(cluster, BUILD_DIRECTORY, tmp_path / "new.jsonl", DDL_FLAG) as new,
        run_checked_workload(cluster, PREVIOUS_BUILD_DIRECTORY, tmp_path / "old.jsonl") as old,
    ):
        install_release(cluster, BUILD_DIRECTORY, names, [new, old])
        install_release(cluster, PREVIOUS_BUILD_DIRECTORY, names, [new, old])
    run_program(PREVIOUS_BUILD_DIRECTORY, "check", "--dir", cluster.directory)


def test_cluster_upgrades_its_gateways_first_and_finalizes(previous_cluster, tmp_path):
    cluster = previous_cluster
    previous_version = get_upgrade_status(cluster)["versions"]["cluster_version"]
    names = cluster.list_node_names()
    with run_checked_workload(cluster, BUILD_DIRECTORY, tmp_path / "new.jsonl", DDL_FLAG) as new:
        with run_checked_workload(cluster, PREVIOUS_BUILD_DIRECTORY, tmp_path / "old.jsonl") as old:
            install_release(cluster, BUILD_DIRECTORY, names[::-1], [new, old])
        session = cluster.open_connection()
        for statement in (GROUP_DEFINITION, HISTORY_QUERY):
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                session.execute(statement)
        cluster.run_command("upgrade", "finalize")
        session = cluster.open_connection()
        session.execute(GROUP_DEFINITION)
        wait_until(lambda: session.execute(HISTORY_QUERY).fetchone())
        assert get_upgrade_status(cluster)["versions"]["cluster_version"] == previous_version + 1
        new.wait_for_ddl_transactions(DDL_METHODS)
        install_release(cluster, BUILD_DIRECTORY, names, [new])
    cluster.run_command("check")
    result = run_program(PREVIOUS_BUILD_DIRECTORY, "check", "--dir", cluster.directory, check=False)
    assert "upgrade this program" in result.stderr

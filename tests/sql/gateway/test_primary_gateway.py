"""At most one gateway serves advisory locks and notifications."""

import os
import signal

import pytest
from cluster_control import run_nyala, wait_until
from sql.statements import try_statement

LOCK_QUERY = "SELECT pg_try_advisory_lock(1)"


@pytest.fixture
def small_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    # The second primary takes its port.
    cluster.stop_nodes("gateway-1")
    yield cluster
    run_nyala(
        "gateway", "stop", "--data-directory", cluster.scratch_directory / "gateway", check=False
    )


def start_second_primary(cluster):
    credentials = cluster.directory / "credentials"
    return run_nyala(
        *("gateway", "start", "--primary", f"--data-directory={cluster.scratch_directory}/gateway"),
        f"--masters={cluster.get_node('master-0')['address']}",
        *(f"--credentials={credentials}/admin", f"--password-file={credentials}/gateway_password"),
        f"--port={cluster.get_node('gateway-1')['address'].rsplit(':', 1)[1]}",
        check=False,
    )


def test_a_second_primary_starts_only_after_the_first_has_stopped(small_cluster):
    result = start_second_primary(small_cluster)
    assert result.returncode != 0 and "another gateway is the primary" in result.stderr
    assert try_statement(small_cluster.open_connection("gateway-0"), LOCK_QUERY) == [(True,)]
    small_cluster.stop_nodes("gateway-0")
    assert start_second_primary(small_cluster).returncode == 0
    assert try_statement(small_cluster.open_connection("gateway-1"), LOCK_QUERY) == [(True,)]


def test_an_unresponsive_primary_is_replaced_and_never_serves_again(small_cluster):
    first = small_cluster.open_connection("gateway-0")
    first.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
    (worker_pid,) = first.execute(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"
    ).fetchone()
    os.kill(worker_pid, signal.SIGSTOP)
    try:
        assert start_second_primary(small_cluster).returncode == 0
        second = small_cluster.open_connection("gateway-1")
        wait_until(lambda: try_statement(second, LOCK_QUERY) == [(True,)])
        assert try_statement(first, LOCK_QUERY) == "40001"
    finally:
        os.kill(worker_pid, signal.SIGCONT)
    wait_until(lambda: small_cluster.get_node("gateway-0")["pid"] is None)

"""`nyala gateway run`, and draining."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import wait_until
from psycopg.pq import ExecStatus


def test_sigterm_lets_open_work_end_and_rejects_new_work(small_cluster, gateway):
    writer, waiter, late_session, idle_session = (gateway.open_connection() for _ in range(4))
    writer.execute("CREATE TABLE events (id int PRIMARY KEY)")
    writer.execute("BEGIN; TRUNCATE events; INSERT INTO events VALUES (1)")
    procedure = """DO $$BEGIN
        INSERT INTO events VALUES (3); COMMIT; INSERT INTO events VALUES (4); END$$"""
    with ThreadPoolExecutor() as pool, writer:
        waiting = pool.submit(waiter.execute, procedure)
        wait_until(lambda: idle_session.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        gateway.process.terminate()
        gateway.wait_for_health(503, "draining")
        with pytest.raises(psycopg.OperationalError, match="shutting down"):
            gateway.open_connection()
        with pytest.raises(psycopg.OperationalError, match="the gateway is shutting down"):
            late_session.execute("SELECT 1")
        writer.execute("INSERT INTO events VALUES (2)")
        writer.execute("COMMIT")
        waiting.result()
    assert gateway.process.wait(120) == 0
    assert not (gateway.directory / "data").exists()
    rows = small_cluster.open_connection().execute("TABLE events ORDER BY id").fetchall()
    assert rows == [(1,), (2,), (3,), (4,)]


@pytest.mark.parametrize(
    "statements",
    [
        ["DO $$BEGIN INSERT INTO events VALUES (1); COMMIT; INSERT INTO events VALUES (2); END$$"],
        ["INSERT INTO events VALUES (1)", "COMMIT", "INSERT INTO events VALUES (2)"],
    ],
)
def test_a_drain_does_not_reject_the_rest_of_a_request(small_cluster, gateway, statements):
    session, open_transaction = gateway.open_connection(), gateway.open_connection()
    session.execute("CREATE TABLE events (id int PRIMARY KEY)")
    open_transaction.execute("BEGIN")
    pgconn = session.pgconn
    pgconn.enter_pipeline_mode()
    pgconn.send_prepare(b"", statements[0].encode())
    pgconn.send_flush_request()
    assert pgconn.get_result().status == ExecStatus.COMMAND_OK
    gateway.process.terminate()
    gateway.wait_for_health(503, "draining")
    pgconn.send_query_prepared(b"", [])
    for statement in statements[1:]:
        pgconn.send_query_params(statement.encode(), [])
    pgconn.pipeline_sync()
    for _ in statements:
        assert pgconn.get_result() is None
        assert pgconn.get_result().status == ExecStatus.COMMAND_OK
    assert pgconn.get_result() is None
    assert pgconn.get_result().status == ExecStatus.PIPELINE_SYNC
    rows = small_cluster.open_connection().execute("TABLE events ORDER BY id").fetchall()
    assert rows == [(1,), (2,)]


def test_the_drain_timeout_rolls_back_an_open_transaction(small_cluster, launch_gateway):
    gateway = launch_gateway("--drain-seconds=1")
    gateway.wait_for_health(200, "ready")
    session = gateway.open_connection()
    session.execute("CREATE TABLE events (id int PRIMARY KEY)")
    session.execute("BEGIN; INSERT INTO events VALUES (1)")
    gateway.process.terminate()
    assert gateway.process.wait(120) == 0
    assert small_cluster.open_connection().execute("TABLE events").fetchall() == []


def test_sigterm_ends_a_start_that_waits_for_the_masters(small_cluster, launch_gateway):
    small_cluster.stop_nodes("master-0")
    gateway = launch_gateway()
    gateway.wait_for_health(503, "starting")
    gateway.process.terminate()
    assert gateway.process.wait(120) == 0


def test_the_command_fails_when_the_postmaster_dies(gateway):
    assert "listens on" in gateway.process.stdout.readline()
    process_id = int((gateway.directory / "data/postmaster.pid").read_text().split()[0])
    os.kill(process_id, signal.SIGKILL)
    assert "the gateway has exited" in gateway.process.stdout.read()
    assert gateway.process.wait() == 1


def test_the_health_fails_while_logins_do(small_cluster, gateway):
    problem = "degraded: the gateway cannot show that it has applied all DDL"
    session = gateway.open_connection()
    session.execute("CREATE TABLE events (id int PRIMARY KEY); SELECT FROM events")
    [(worker_id,)] = session.execute(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"
    )
    os.kill(worker_id, signal.SIGSTOP)
    try:
        small_cluster.open_connection().execute("CREATE ROLE missed")
        gateway.wait_for_health(503, problem)
        wait_until(lambda: "\nnyala_gateway_is_ready 0" in gateway.fetch_metrics())
    finally:
        os.kill(worker_id, signal.SIGCONT)
    gateway.wait_for_health(200, "ready")

    small_cluster.stop_nodes("master-0", "tserver-0")
    gateway.wait_for_health(503, problem)
    small_cluster.start_cluster()
    gateway.wait_for_health(200, "ready")


def test_a_busy_http_port_fails_the_start(small_cluster, launch_gateway):
    gateway = launch_gateway(http_address=small_cluster.get_node("master-0")["http_address"])
    assert "cannot listen for HTTP" in gateway.process.stdout.read()
    assert gateway.process.wait() == 1

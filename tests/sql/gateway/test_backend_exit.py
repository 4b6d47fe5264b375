"""A backend that ends, or loses its postmaster, affects only its own client."""

import os
import signal
import socket
from pathlib import Path

import psycopg
import pytest
from cluster_control import wait_until

BUSY_STATEMENT = """
    DO $$ BEGIN WHILE pg_stat_file('resume', true) IS NULL LOOP END LOOP; END $$"""
FUNCTION_DEFINITIONS = """
    CREATE TABLE t (id int PRIMARY KEY, name text);
    INSERT INTO t VALUES (1, 'a'), (2, 'b');
    CREATE FUNCTION get_name(int) RETURNS text STABLE LANGUAGE sql
        AS 'SELECT name FROM t WHERE id = $1'"""


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/cmdline").read_bytes() != b""
    except OSError:
        return False


def wait_for_activity(observer, process_id, condition):
    query = f"SELECT 1 FROM pg_stat_activity WHERE pid = {process_id} AND {condition}"
    wait_until(lambda: observer.execute(query).fetchone())


def test_a_backend_without_a_postmaster_closes_its_connection(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session, observer = cluster.open_connection(), cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    worker_ids = observer.execute(
        "SELECT pid FROM pg_stat_activity WHERE backend_type ILIKE '%catalog%'"
    ).fetchall()
    assert worker_ids
    session.pgconn.enter_pipeline_mode()
    for statement in (BUSY_STATEMENT, "INSERT INTO t VALUES (1)"):
        session.pgconn.send_query_params(statement.encode(), [])
    session.pgconn.pipeline_sync()
    wait_for_activity(observer, session.info.backend_pid, "query LIKE '%resume%'")

    cluster.send_signal(signal.SIGKILL, "gateway-0")
    wait_until(lambda: not any(is_running(process_id) for (process_id,) in worker_ids))
    (cluster.directory / "gateway-0" / "data" / "resume").touch()
    while True:
        result = session.pgconn.get_result()
        if result is not None and result.status != psycopg.pq.ExecStatus.COMMAND_OK:
            break
    assert result.status == psycopg.pq.ExecStatus.FATAL_ERROR
    # There is no severity if the connection was reset before the message was read.
    assert result.error_field(psycopg.pq.DiagnosticField.SEVERITY) in (b"FATAL", None)


@pytest.mark.parametrize("action", ["disconnect", "terminate"])
def test_a_session_that_ends_within_a_function_call_leaves_the_others(create_cluster, action):
    cluster = create_cluster(masters=1, tservers=1)
    observer = cluster.open_connection()
    observer.execute(FUNCTION_DEFINITIONS)
    for statement in (
        "SELECT get_name(id) || pg_sleep(600) FROM t",
        "UPDATE t SET name = get_name(id) || pg_sleep(600)",
        "COPY (SELECT get_name(id) || pg_sleep(600) FROM t) TO STDOUT",
    ):
        session = cluster.open_connection(options="-c client_connection_check_interval=50")
        process_id = session.info.backend_pid
        session.pgconn.send_query(statement.encode())
        wait_for_activity(observer, process_id, "wait_event = 'PgSleep'")
        if action == "disconnect":
            with socket.socket(fileno=os.dup(session.fileno())) as client_socket:
                client_socket.shutdown(socket.SHUT_RDWR)
        else:
            observer.execute("SELECT pg_terminate_backend(%s)", [process_id])
        process_path = Path(f"/proc/{process_id}")
        wait_until(lambda path=process_path: not path.exists())
        session.close()
        # The postmaster accepts this connection only after it has handled the exit.
        cluster.open_connection().close()
        assert observer.execute("SELECT count(*) FROM t").fetchone() == (2,)

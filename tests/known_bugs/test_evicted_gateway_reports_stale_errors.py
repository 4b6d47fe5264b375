"""A gateway that has missed acknowledged DDL answers with definite errors from its older catalog.

journal/bug-evicted-gateway-reports-stale-errors.md has the cause.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement

QUERIES = ["SELECT * FROM orders", "SELECT note FROM trucks", "SELECT * FROM depots"]


@contextmanager
def pause_processes(pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def try_login(cluster, password):
    """Connects with gateway-1 as the first host. Returns whether the login succeeded."""
    ports = [
        cluster.get_node(name)["address"].rsplit(":", 1)[1] for name in ["gateway-1", "gateway-0"]
    ]
    dsn = (
        f"host=127.0.0.1,127.0.0.1 port={','.join(ports)} dbname=nyala user=analyst"
        f" password={password}"
    )
    connection = psycopg.pq.PGconn.connect(dsn.encode())
    print(connection.error_message.decode(), end="")
    return connection.status == psycopg.pq.ConnStatus.OK


@timing_dependent_bug
def test_evicted_gateway_reports_stale_errors(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        session = cluster.open_connection()
        execute_statements(
            session,
            "CREATE ROLE analyst LOGIN PASSWORD 'old'",
            "CREATE TABLE trucks (id int PRIMARY KEY)",
            "CREATE TABLE depots (id int PRIMARY KEY)",
            "GRANT SELECT ON trucks TO analyst",
        )
        readers = [
            cluster.open_connection("gateway-1", user="analyst", password="old") for _ in QUERIES
        ]
        (worker_pid,) = (
            cluster.open_connection("gateway-1")
            .execute("SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'")
            .fetchone()
        )

        with pause_processes([*(reader.info.backend_pid for reader in readers), worker_pid]):
            execute_statements(
                session,
                "CREATE TABLE orders (id int PRIMARY KEY)",
                "ALTER TABLE trucks ADD note text",
                "GRANT SELECT ON orders, depots TO analyst",
            )
            results = executor.map(try_statement, readers, QUERIES)
            time.sleep(0.2)
        errors = [result for result in results if result not in ([], "40001")]

        time.sleep(1)
        with pause_processes([worker_pid]):
            session.execute("ALTER ROLE analyst PASSWORD 'new'")
            assert_equal(
                {"errors": [], "login": True},
                {"errors": errors, "login": try_login(cluster, "new")},
            )

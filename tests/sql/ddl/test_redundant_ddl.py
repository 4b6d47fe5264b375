"""Backups skip the runs of DDL that together change nothing."""

import os
import re
import uuid
from pathlib import Path

import pytest
from cluster_control import has_sanitizer, wait_until
from sql.statements import execute_statements, try_statement

PADDING_BYTES = 1 << 20
PADDING = f"/* {'x' * PADDING_BYTES} */"
SETUP = """
    CREATE ROLE analyst; CREATE TABLE orders (id serial PRIMARY KEY) WITH (tablets = 1);
    CREATE VIEW report AS SELECT 1 AS id; GRANT SELECT ON report TO analyst;
    CREATE FUNCTION get_rate() RETURNS int RETURN 1
"""
STATE_QUERY = """
    SELECT get_rate(), (TABLE report), has_table_privilege('analyst', 'report', 'SELECT'),
        to_regclass('staging'), to_regrole('loader'), (SELECT array_agg(id) FROM orders),
        (SELECT relnatts FROM pg_class WHERE relname = 'orders'),
        pg_sequence_last_value(pg_get_serial_sequence('orders', 'id'))
"""


@pytest.fixture
def own_cluster(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(SETUP)
    return cluster


def make_backup(cluster):
    directory = cluster.scratch_directory / uuid.uuid4().hex
    cluster.run_command("backup", directory)
    return directory


def restart_gateway(cluster):
    """A gateway examines its catalog before it is ready. Returns a session."""
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    return cluster.open_connection()


def restore_backup(cluster, create_cluster, **options):
    """Returns a session of a new cluster."""
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", make_backup(cluster))
    return restored_cluster.open_connection(**options)


def wait_until_skipped(cluster):
    wait_until(lambda: (make_backup(cluster) / "MANIFEST").stat().st_size < PADDING_BYTES, 60)


def test_repeated_job_is_not_replayed(own_cluster, create_cluster):
    session = restart_gateway(own_cluster)
    for day in range(3):
        execute_statements(
            session,
            f"CREATE ROLE {PADDING} loader",
            "CREATE TABLE staging (id serial PRIMARY KEY) WITH (tablets = 1);"
            f"INSERT INTO staging VALUES ({day})",
            "GRANT ALL ON staging TO loader; GRANT SELECT ON report TO analyst",
            "TRUNCATE orders; INSERT INTO orders TABLE staging",
            "ANALYZE orders",
            "CREATE OR REPLACE VIEW report AS SELECT 1 AS id",
            "CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN 1",
            "DROP TABLE staging",
            "DROP ROLE loader",
        )
    wait_until_skipped(own_cluster)
    expected_state = session.execute(STATE_QUERY).fetchall()
    session.execute("CREATE ROLE auditor")
    own_cluster.restart_nodes("master-0")
    session = restart_gateway(own_cluster)
    assert try_statement(session, STATE_QUERY) == expected_state
    restored_session = restore_backup(own_cluster, create_cluster)
    assert try_statement(restored_session, STATE_QUERY) == expected_state
    # The replay of the job would have used OIDs.
    query = "SELECT 'auditor'::regrole::bigint - 'get_rate'::regproc::bigint"
    assert try_statement(restored_session, query) == [(1,)]
    assert try_statement(session, "INSERT INTO orders VALUES (7)") == "INSERT 0 1"


def test_lasting_changes_between_redundant_ones_are_replayed(own_cluster, create_cluster):
    session = restart_gateway(own_cluster)
    for statement in [
        "REVOKE SELECT ON report FROM analyst",
        "CREATE OR REPLACE VIEW report AS SELECT 2 AS id",
        "CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN 2",
        "ALTER TABLE orders ADD note text; ALTER TABLE orders DROP note",
        "ALTER SEQUENCE orders_id_seq RESTART; SELECT nextval('orders_id_seq')",
    ]:
        execute_statements(session, "CREATE ROLE loader", statement, "DROP ROLE loader")
        # The catalog worker examines the catalog between its polls, of which these need several.
        for _ in range(3):
            session.execute("TRUNCATE orders")
        session = restart_gateway(own_cluster)
    # Each statement has changed another column of the result.
    expected_state = session.execute(STATE_QUERY).fetchall()
    assert try_statement(restore_backup(own_cluster, create_cluster), STATE_QUERY) == expected_state


def test_backup_of_a_log_beyond_its_limit(own_cluster):
    session = own_cluster.open_connection()
    for _ in range(15):
        session.execute(f"CREATE ROLE {PADDING * 7} loader; DROP ROLE loader")
    directory = own_cluster.scratch_directory / "backup"
    wait_until(
        lambda: own_cluster.run_command("backup", directory, check=False).returncode == 0, 60
    )


def test_worker_does_not_load_large_values(own_cluster):
    session = own_cluster.open_connection()
    [(worker_pid,)] = session.execute(
        "SELECT pid FROM pg_stat_activity WHERE backend_type = 'nyala catalog worker'"
    )
    comment = os.urandom(5 << 20).hex()
    for index in range(16):
        session.execute(f"CREATE TEMP TABLE t{index} (); COMMENT ON TABLE t{index} IS '{comment}'")
    for index in range(20):
        session.execute(f"CREATE ROLE clerk_{index}")
        session.execute("SELECT pg_sleep(0.1)")
    if has_sanitizer(worker_pid):
        pytest.skip("the resident size includes the sanitizer's quarantine")
    status = Path(f"/proc/{worker_pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 300 << 10


def test_initial_password_verifier_is_not_redundant(own_cluster, create_cluster):
    session = restart_gateway(own_cluster)
    query = "SELECT rolpassword FROM pg_authid WHERE rolname = 'postgres'"
    [(verifier,)] = session.execute(query)
    session.execute(f"ALTER ROLE postgres PASSWORD '{verifier}'")
    # The catalog worker examines the catalog meanwhile.
    session.execute("SELECT pg_sleep(2)")
    restored_session = restore_backup(own_cluster, create_cluster, password=session.info.password)
    assert try_statement(restored_session, query) == [(verifier,)]

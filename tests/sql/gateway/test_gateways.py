"""Gateways are interchangeable and disposable."""

import importlib
import os
import shutil
import signal
from pathlib import Path

import psycopg
import pyarrow as pa
import pytest
from cluster_control import PYTHON_DIRECTORY, run_nyala, wait_until
from sql.proxied_gateway import reserve_port
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

SETUP_STATEMENTS = [
    "CREATE ROLE owner; CREATE ROLE reader LOGIN PASSWORD E'plain \\'text\\'' CONNECTION LIMIT 9",
    "CREATE SCHEMA sales AUTHORIZATION owner",
    "SET ROLE owner; SET search_path = sales; SET timezone = 'Asia/Tokyo'",
    "CREATE TABLE orders (id int PRIMARY KEY, unused int, due timestamptz DEFAULT '2030-01-01')",
    "INSERT INTO orders (id) VALUES (1)",
    "DO $$ BEGIN EXECUTE 'ALTER TABLE orders DROP unused, ADD note text DEFAULT ''é'''; END $$",
    "CREATE TABLE audits (id int PRIMARY KEY, created_at timestamptz DEFAULT 'now')",
    "CREATE FUNCTION double_value(int) RETURNS int IMMUTABLE RETURN $1 * 2",
    "CREATE VIEW doubled AS SELECT double_value(id), note FROM orders",
    "BEGIN; CREATE VIEW kept AS SELECT 1; SAVEPOINT s; DROP VIEW doubled; ROLLBACK TO s; COMMIT",
    "CREATE TEMPORARY TABLE scratch (id int)",
    "GRANT USAGE ON SCHEMA sales TO reader; GRANT SELECT ON doubled TO reader",
    "RESET ALL; RESET ROLE",
    "ALTER ROLE reader SET search_path = sales",
    "ALTER ROLE owner VALID UNTIL 'now' PASSWORD 'plain too'",
    # Other gateways cannot replay this one.
    "GRANT SELECT ON ALL TABLES IN SCHEMA pg_temp TO owner; COMMENT ON VIEW sales.kept IS 'kept'",
]
CATALOG_QUERY = """
    SELECT relname, relowner::regrole::text, relacl::text, attname, attnum,
        pg_get_expr(adbin, adrelid), obj_description(attrelid, 'pg_class'),
        ARRAY(SELECT concat(rolpassword, rolvaliduntil) FROM pg_authid
            WHERE rolname IN ('owner', 'reader') ORDER BY rolname)
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid AND attnum > 0
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE relnamespace = 'sales'::regnamespace ORDER BY relname, attnum
"""


def query_gateway(cluster, gateway, statement, **options):
    with cluster.open_connection(gateway, **options) as connection:
        return fetch_rows(connection, statement)


def try_query(cluster, statement, gateway=None):
    try:
        return query_gateway(cluster, gateway, statement)
    except psycopg.OperationalError:
        return None


def test_every_gateway_serves_the_same_catalog(create_cluster):
    cluster = create_cluster(gateways=2)
    with cluster.open_connection("gateway-0") as connection:
        for statement in SETUP_STATEMENTS:
            connection.execute(statement)
        expected_catalog = fetch_rows(connection, CATALOG_QUERY)
    reader = {"user": "reader", "password": "plain 'text'"}

    def check_gateway(name):
        assert query_gateway(cluster, name, CATALOG_QUERY) == expected_catalog
        assert query_gateway(cluster, name, "TABLE doubled", **reader) == [(2, "é")]

    check_gateway("gateway-1")
    cluster.wipe_node("gateway-0")
    check_gateway(None)
    cluster.start_nodes("gateway-0")
    check_gateway("gateway-0")

    with (
        cluster.open_connection("gateway-0", **reader) as reading,
        cluster.open_connection("gateway-1") as connection,
    ):
        reading.execute("TABLE doubled", prepare=True)
        connection.execute("REVOKE ALL ON sales.doubled FROM reader")
        assert observe_statement(reading, "TABLE doubled", prepare=True) == "42501"
    for path in cluster.directory.rglob("*.log"):
        assert b"plain " not in path.read_bytes()


def test_ddl_on_one_gateway_meets_sessions_on_another(create_cluster):
    cluster = create_cluster(gateways=2)
    with (
        cluster.open_connection("gateway-0") as first,
        cluster.open_connection("gateway-1") as second,
    ):
        first.execute("CREATE TABLE t (id int PRIMARY KEY, value int)")
        second.execute("INSERT INTO t VALUES (1, 1); CREATE TEMPORARY VIEW local AS TABLE t")
        first.execute("TRUNCATE t; ALTER TABLE t DROP value, ADD value text DEFAULT 'x'")
        second.execute("INSERT INTO t VALUES (2)")
        assert fetch_rows(first, "TABLE t") == [(2, "x")]

        second.execute("BEGIN; INSERT INTO t VALUES (2) ON CONFLICT (id) DO UPDATE SET value = 'y'")
        first.execute("TRUNCATE t")
        second.execute("COMMIT")
        assert fetch_rows(first, "TABLE t") == [(2, "x")]

        # DDL ends the idle transactions that keep another gateway from applying it.
        with cluster.open_connection("gateway-0") as idle:
            idle.execute("BEGIN; CREATE TABLE u (id int PRIMARY KEY); INSERT INTO t VALUES (3)")
            second.execute("CREATE TABLE u (id text PRIMARY KEY)")
            assert observe_statement(idle, "COMMIT") == "40001"
        first.execute("COMMENT ON TABLE u IS 'text key'; INSERT INTO u VALUES ('a')")

        with cluster.open_connection("gateway-1") as idle:
            idle.execute("BEGIN; INSERT INTO u VALUES ('b')")
            first.execute("DROP TABLE u; CREATE TABLE u (id text PRIMARY KEY)")
            assert observe_statement(idle, "COMMIT") == "40001"
        assert fetch_rows(second, "SELECT id::text FROM t UNION ALL TABLE u") == [("2",)]


def test_a_large_commit_follows_a_truncation_on_another_gateway(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    with cluster.open_connection("gateway-0") as writer:
        writer.execute("CREATE TABLE t (id int PRIMARY KEY, note text) WITH (tablets = 2)")
        for _ in range(3):
            with writer.transaction():
                # A plain INSERT has shown that its keys were absent, so it would get 40001.
                writer.execute(
                    "INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 40000) n "
                    "ON CONFLICT (id) DO UPDATE SET note = excluded.note"
                )
                with cluster.open_connection("gateway-1") as other:
                    other.execute("TRUNCATE t")
            assert fetch_value(writer, "SELECT count(*) FROM t") == 40000
            writer.execute("TRUNCATE t")


def test_a_large_insert_conflicts_with_a_truncation_on_another_gateway(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    with cluster.open_connection("gateway-0") as writer:
        writer.execute("CREATE TABLE t (id int PRIMARY KEY, note text) WITH (tablets = 2)")
        writer.execute("BEGIN")
        writer.execute("INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 40000) n")
        with cluster.open_connection("gateway-1") as other:
            other.execute("TRUNCATE t")
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.execute("COMMIT")
        assert fetch_value(writer, "SELECT count(*) FROM t") == 0


def test_new_sessions_work_while_every_master_is_down(create_cluster):
    cluster = create_cluster()
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 6)")
    cluster.restart_nodes("gateway-0")
    cluster.kill_nodes(*cluster.list_node_names("master"), "tserver-0")
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO t SELECT generate_series(1, 100), 1")
        connection.execute("UPDATE t SET value = value * 2")
        connection.execute("SET statement_timeout = '200ms'")
        assert observe_statement(connection, "DROP TABLE t") == "57014"
        crashing_pid = connection.info.backend_pid

        # PostgreSQL then ends every session and resets its shared memory.
        os.kill(crashing_pid, signal.SIGKILL)
    assert wait_until(lambda: try_query(cluster, "SELECT sum(value) FROM t")) == [(200,)]


def test_restart_ends_the_backends_of_a_killed_gateway(create_cluster):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
        backend_pid = connection.info.backend_pid
        os.kill(backend_pid, signal.SIGSTOP)
        os.kill(cluster.get_node("gateway-0")["pid"], signal.SIGKILL)
        wait_until(lambda: cluster.get_node("gateway-0")["pid"] is None)
        cluster.start_cluster()
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT")
    assert query_gateway(cluster, None, "TABLE t") == [(1,)]


def test_separate_gateway_serves_tls(cluster, session, schema_name, tmp_path):
    session.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    credentials = cluster.directory / "credentials"
    shutil.copytree(credentials / "server", tmp_path / "tls")
    (tmp_path / "custom.conf").write_text("work_mem = 7MB\n")
    (tmp_path / "password").write_text("chosen password\n")
    masters = ",".join(
        cluster.get_node(name)["address"] for name in cluster.list_node_names("master")
    )
    try:
        with reserve_port() as port:
            run_nyala(
                *("gateway", "start", f"--data-directory={tmp_path}", f"--masters={masters}"),
                *(f"--credentials={credentials}/admin", f"--password-file={tmp_path}/password"),
                f"--port={port}",
            )
        options = {"sslmode": "verify-ca", "sslrootcert": str(credentials / "admin" / "ca.pem")}
        statement = f"SELECT id, current_setting('work_mem') FROM {schema_name}.t"
        rows = query_gateway(
            cluster, None, statement, port=port, password="chosen password", **options
        )
        assert rows == [(1, "7MB")]
    finally:
        run_nyala("gateway", "stop", f"--data-directory={tmp_path}")


def test_gateway_accepts_500_connections(session, open_session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
    for number, connection in enumerate([open_session() for _ in range(500)]):
        connection.execute("INSERT INTO t VALUES (%s)", (number,))
    assert fetch_value(session, "SELECT count(*) FROM t") == 500


def test_tables_of_native_clients_appear_in_sql(cluster, session, schema_name, monkeypatch):
    monkeypatch.syspath_prepend(PYTHON_DIRECTORY)
    nyala = importlib.import_module("nyala")
    client = nyala.connect(cluster.directory)
    rows = pa.table({"Odd name": ["a", "b"], "id": [1, 2]})
    table = client.create_table(f"{schema_name}.native", rows.schema, "id")
    table.upsert(rows)
    assert fetch_rows(session, "SELECT * FROM native ORDER BY id") == [("a", 1), ("b", 2)]

    session.execute("ALTER TABLE native ADD size int DEFAULT 3; ALTER TABLE native RENAME TO moved")
    client.open_table(f"{schema_name}.moved").upsert(pa.table({"id": [3]}))
    assert fetch_value(session, "SELECT sum(size) FROM moved") == 9
    session.execute("CREATE VIEW dependent AS TABLE moved")
    with pytest.raises(nyala.Error, match="dependent depends on it"):
        client.drop_table(f"{schema_name}.moved")
    session.execute("DROP VIEW dependent")
    client.drop_table(f"{schema_name}.moved")
    assert observe_statement(session, "TABLE moved") == "42P01"

    def try_create_table(name):
        try:
            return client.create_table(f"{schema_name}.{name}", rows.schema, "id")
        except nyala.Error as error:
            assert "belongs to a SQL view or sequence" in str(error)
            return None

    wait_until(lambda: try_create_table("dependent"))
    session.execute("CREATE VIEW a_view AS SELECT 1; CREATE SEQUENCE a_sequence")
    assert not try_create_table("a_view") and not try_create_table("a_sequence")
    session.execute("ALTER VIEW a_view RENAME TO renamed; CREATE TABLE a_view (id int PRIMARY KEY)")
    session.execute("DROP SEQUENCE a_sequence")
    assert not try_create_table("renamed") and try_create_table("a_sequence")

    # A table that PostgreSQL cannot represent does not block the DDL that follows it.
    hidden_name = f"nyala.{schema_name}"
    session.execute(f"CREATE VIEW {hidden_name} AS SELECT 1")
    client.create_table(hidden_name, pa.schema({"id": pa.int64()}), "id")
    session.execute(f"CREATE TABLE later (id int PRIMARY KEY); DROP VIEW {hidden_name}")
    assert observe_statement(session, f"TABLE {hidden_name}") == "42P01"
    client.drop_table(hidden_name)


def test_gateway_requires_its_private_password(cluster, cluster_dsn):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(cluster_dsn, password="wrong")
    node = cluster.get_node("gateway-0")
    password_file = cluster.directory / "credentials" / "gateway_password"
    for path in (password_file, Path(node["data_directory"])):
        assert path.stat().st_mode & 0o077 == 0
    assert Path(f"/proc/{node['pid']}").stat().st_uid not in (0, 65534) or os.geteuid() == 65534

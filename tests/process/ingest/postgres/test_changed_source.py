"""The tables have a state of the source, although DDL or a restore sends no message."""

import shutil
import signal
import subprocess
from contextlib import ExitStack

import psycopg
import pytest
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication

pytestmark = pytest.mark.slow


@pytest.fixture
def private_server(cluster):
    with run_postgres_server(cluster, wal_level="logical", autovacuum="off") as server:
        yield server


@pytest.fixture
def private_replication(cluster, private_server):
    """No other transaction runs on its source."""
    with open_replication(cluster, private_server) as replication:
        yield replication


@pytest.mark.parametrize(
    ("first_change", "second_change"),
    [
        ("ADD TABLE customers", "ADD TABLE payments"),
        ("ADD TABLE payments WHERE (id > 5)", "SET TABLE orders, payments"),
    ],
)
def test_publication_changes_during_snapshot(private_replication, first_change, second_change):
    replication = private_replication
    replication.run_on_source("""
        CREATE TABLE orders (id int); CREATE TABLE customers (id int);
        CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE public.unpublished (id int)""")
    replication.replace_publication("FOR TABLE orders")
    process = replication.start_following()
    with ExitStack() as connections:

        def begin_transaction(statements="INSERT INTO public.unpublished VALUES (1)"):
            connection = connections.enter_context(replication.connect_to_source())
            connection.execute(f"BEGIN; {statements}")
            return connection

        def wait_until_blocks_slot(connection):
            query = f"""SELECT 1 FROM pg_stat_activity
                WHERE {connection.info.backend_pid} = ANY (pg_blocking_pids(pid))"""
            process.wait_until(lambda: replication.run_on_source(query))

        process.stop_process()
        replication.run_on_source(f"ALTER PUBLICATION {replication.name} {first_change}")
        first_writer = begin_transaction()
        process.start_process()
        wait_until_blocks_slot(first_writer)
        second_writer = begin_transaction()
        first_writer.execute("COMMIT")
        wait_until_blocks_slot(second_writer)
        third_writer = begin_transaction("INSERT INTO payments VALUES (3)")
        replication.run_on_source(f"ALTER PUBLICATION {replication.name} {second_change}")
        second_writer.execute("COMMIT")
        process.wait_for_output("following", 2)
        third_writer.execute("COMMIT")
    replication.assert_replicated(process, "payments")


@pytest.mark.parametrize("removal", ["DROP amount", "RENAME amount TO cents"])
def test_reverted_column_replacement(replication, removal):
    replication.run_on_source(
        "CREATE TABLE t (id int PRIMARY KEY, amount int DEFAULT 0); INSERT INTO t VALUES (1, 5)"
    )
    replication.start_following().stop_process()
    replication.run_on_source(
        "ALTER TABLE t RENAME amount TO previous; ALTER TABLE t ADD amount int",
        "UPDATE t SET amount = previous * 100",
        f"ALTER TABLE t {removal}; ALTER TABLE t RENAME previous TO amount",
    )
    replication.assert_replicated(replication.start_ingest(), "t")


@pytest.mark.parametrize("has_other_reload", [False, True])
def test_column_is_published_temporarily(replication, has_other_reload):
    replication.run_on_source("""
        CREATE TABLE t (id int PRIMARY KEY, a int GENERATED ALWAYS AS (id) STORED, b int);
        INSERT INTO t (id, b) VALUES (1, 5); CREATE TABLE other AS SELECT 1 AS id""")
    process = replication.start_following()
    replication.run_on_source(
        "ALTER TABLE t ALTER a DROP EXPRESSION; UPDATE t SET b = b + 1; ALTER TABLE t DROP a;"
        + "ALTER TABLE other ALTER id TYPE int USING id + 1" * has_other_reload
    )
    replication.assert_replicated(process, "t", "other")


def test_column_is_published_between_known_columns(replication):
    replication.run_on_source(
        "CREATE TABLE t (id int PRIMARY KEY, a int GENERATED ALWAYS AS (id) STORED, b int)"
    )
    process = replication.start_following()
    replication.run_on_source(
        "ALTER TABLE t ALTER a DROP EXPRESSION; INSERT INTO t VALUES (1, 2, 3)"
    )
    replication.wait_until_current(process)
    assert replication.run_on_target("SELECT id, a, b FROM t") == [(1, 2, 3)]


@pytest.mark.parametrize("awaits_standby", [False, True])
def test_transaction_with_rewrite_is_atomic(cluster, private_server, awaits_standby):
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source("""
            CREATE TABLE prices (id int PRIMARY KEY, amount int); INSERT INTO prices VALUES (1, 5);
            CREATE TABLE units (id int PRIMARY KEY, unit text)""")
        process = replication.start_following()
        query = "SELECT amount, unit FROM prices, units"
        if awaits_standby:
            replication.run_on_source(
                f"ALTER DATABASE {replication.name} SET synchronous_commit = local",
                "ALTER SYSTEM SET synchronous_standby_names = absent",
            )
            private_server.stop_server(signal.SIGINT)
            private_server.start_server()
        replication.run_on_source("INSERT INTO units VALUES (1, 'euro')")
        process.wait_until(lambda: replication.run_on_target(query))
        with replication.connect_to_source() as connection:
            connection.pgconn.send_query(b"""
                SET synchronous_commit = on; UPDATE units SET unit = 'cent';
                ALTER TABLE prices ALTER amount TYPE int USING amount * 100""")
            if awaits_standby:
                cancellation = """
                    SELECT pg_cancel_backend(pid) FROM pg_stat_activity
                    WHERE wait_event = 'SyncRep' AND query_start < now() - interval '2 s'"""
                process.wait_until(lambda: replication.run_on_source(cancellation))
            while connection.pgconn.get_result():
                pass
        observed_rows = []

        def has_new_unit():
            observed_rows.extend(replication.run_on_target(query))
            return observed_rows[-1][1] == "cent"

        process.wait_until(has_new_unit)
        assert set(observed_rows) <= {(5, "euro"), (500, "cent")}


def test_stream_as_synchronous_standby(cluster, private_server):
    with open_replication(cluster, private_server) as replication:
        replication.run_on_source("CREATE TABLE t (id int)")
        process = replication.start_following()
        replication.run_on_source("ALTER SYSTEM SET synchronous_standby_names = '*'")
        private_server.stop_server(signal.SIGINT)
        private_server.start_server()
        replication.run_on_source("INSERT INTO t VALUES (1)")
        replication.assert_replicated(process, "t")


@pytest.mark.parametrize(("key_type", "key"), [("kind", "old"), ("span", "[old,)")])
def test_no_change_applies_after_renamed_enum_value(replication, key_type, key):
    replication.run_on_source(f"""
        CREATE TYPE kind AS ENUM ('old'); CREATE DOMAIN bound AS kind;
        CREATE TYPE span AS RANGE (subtype = bound);
        CREATE TABLE t (id {key_type} PRIMARY KEY, value int)""")
    process = replication.start_following()
    replication.run_on_source(f"INSERT INTO t VALUES ('{key}', 1)")
    process.wait_until(lambda: replication.run_on_target("TABLE t"))
    replication.run_on_source(
        "ALTER TYPE kind RENAME VALUE 'old' TO 'new'", "UPDATE t SET value = 2"
    )
    assert "an enum value" in process.wait_for_failure()
    assert replication.run_on_target("TABLE t") == [(key, 1)]


def test_new_expression_of_filter_column_causes_reload(replication):
    replication.run_on_source("""
        CREATE TABLE t (id int PRIMARY KEY, is_large bool GENERATED ALWAYS AS (id > 1) STORED);
        INSERT INTO t VALUES (1), (2)""")
    replication.replace_publication("FOR TABLE t WHERE (is_large)")
    process = replication.start_following()
    replication.run_on_source("ALTER TABLE t ALTER is_large SET EXPRESSION AS (id > 0)")
    replication.wait_until_current(process)
    assert replication.run_on_target("TABLE t ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("has_lost_row", [False, True])
@pytest.mark.parametrize("has_new_row", [False, True])
def test_restored_source(cluster, private_server, tmp_path, has_lost_row, has_new_row):
    def copy_directory(source, destination):
        private_server.stop_server(signal.SIGINT)
        shutil.rmtree(destination, ignore_errors=True)
        subprocess.run(["cp", "-a", source, destination], check=True)
        private_server.start_server()

    with open_replication(cluster, private_server) as replication:
        ((data_directory,),) = replication.run_on_source(
            "CREATE TABLE t (id int)", "SHOW data_directory"
        )
        replication.start_following().stop_process()
        copy_directory(data_directory, tmp_path / "image")
        padding = "CREATE TABLE public.padding AS SELECT generate_series(1, {})"
        replication.run_on_source(
            padding.format(5000), f"INSERT INTO t SELECT 1 WHERE {has_lost_row}"
        )
        process = replication.start_ingest()
        replication.assert_replicated(process, "t")
        process.stop_process()
        copy_directory(tmp_path / "image", data_directory)
        shutil.rmtree(tmp_path / "image")
        replication.run_on_source(
            f"INSERT INTO t SELECT 2 WHERE {has_new_row}",
            padding.format(100000),
            "INSERT INTO t VALUES (3)",
        )
        if has_lost_row or has_new_row:
            for _ in range(2):
                assert "has other transactions" in replication.start_ingest().wait_for_failure()
            replication.run_on_target("DROP TABLE t")
        replication.assert_replicated(replication.start_following(), "t")


def test_renamed_publication_is_not_taken_for_a_restore(private_replication, private_server):
    replication = private_replication
    name = replication.name
    replication.run_on_source("CREATE TABLE t (id int)")
    process = replication.start_following()
    replication.run_on_source("INSERT INTO t VALUES (1)")
    replication.assert_replicated(process, "t")
    process.stop_process()
    # After a crash, the slot precedes the position.
    private_server.stop_server()
    private_server.start_server()
    replication.run_on_source(
        f"ALTER PUBLICATION {name} RENAME TO renamed", "INSERT INTO t VALUES (2)"
    )
    process.command[process.command.index(name)] = "renamed"
    process.command.append(f"--name={name}")
    for value in (3, 4):
        process.start_process()
        replication.run_on_source(f"INSERT INTO t VALUES ({value})")
        replication.assert_replicated(process, "t")
        process.stop_process()
    assert process.read_output().count("reloading") == 1


def store_state_of_release_0_5(replication):
    replication.run_on_target(f"""
        UPDATE public.nyala_ingest_positions SET source_state = CASE source_partition
            WHEN 'lsn' THEN split_part(source_state, ' ', 1)
            ELSE regexp_replace(source_state,
                '"(filter_version|publication_name)":"[^"]*",| padded', '', 'g') END
        WHERE stream = 'postgres:{replication.name}'""")


def test_state_of_release_0_5_continues_without_reload(replication):
    replication.run_on_source("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
    replication.replace_publication("FOR TABLE t WHERE (id > 0)")
    replication.start_following().stop_process()
    store_state_of_release_0_5(replication)
    replication.run_on_source("INSERT INTO t VALUES (2)")
    process = replication.start_ingest()
    replication.assert_replicated(process, "t")
    assert "snapshot" not in process.read_output()


def test_char_key_of_sql_ascii_source(replication, source_server):
    name = replication.name
    with psycopg.connect(source_server.dsn, autocommit=True) as connection:
        connection.execute(f"DROP DATABASE {name}")
        connection.execute(f"CREATE DATABASE {name} ENCODING SQL_ASCII TEMPLATE template0")
    replication.source_dsn += " client_encoding=UTF8"
    replication.run_on_source(f"""
        CREATE SCHEMA {name}; CREATE TABLE t (city char(10) PRIMARY KEY);
        INSERT INTO t VALUES ('Malmö'); CREATE PUBLICATION {name} FOR TABLE t""")
    process = replication.start_following()
    replication.run_on_source("INSERT INTO t VALUES ('Zürich')")
    replication.wait_until_current(process)
    for city in ["Malmö", "Zürich"]:
        assert replication.run_on_target(f"SELECT count(*) FROM t WHERE city = '{city}'") == [(1,)]
    process.stop_process()
    store_state_of_release_0_5(replication)
    assert "reloading" in replication.start_following().read_output()

"""Acknowledged DDL is in force on every gateway, and one that cannot apply it refuses."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Event

import psycopg
import pytest
from cluster_control import wait_until
from sql.proxied_gateway import ProxiedGateway
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

SETUP = """
    CREATE TABLE t (id int PRIMARY KEY, value int); INSERT INTO t VALUES (1, 1);
    CREATE SEQUENCE numbers;
    CREATE FUNCTION get_secret() RETURNS text LANGUAGE sql IMMUTABLE RETURN 'secret';
    CREATE PROCEDURE do_nothing() LANGUAGE sql AS '';
    CREATE ROLE clerk LOGIN PASSWORD 'secret'; CREATE ROLE manager ROLE clerk;
    GRANT ALL ON t, numbers TO clerk;
"""
CLERK = {"user": "clerk", "password": "secret"}
CHECKED_STATEMENTS = [
    "SELECT * FROM t",
    "SELECT count(*) FROM t",
    "SELECT * FROM t WHERE id = 1",
    "SELECT * FROM t WHERE false",
    "SELECT get_secret() UNION ALL SELECT value::text FROM t LIMIT 1",
    "INSERT INTO t VALUES (2, 2)",
    "UPDATE t SET value = value + 1 WHERE id = 1",
    "DELETE FROM t WHERE false",
    "BEGIN; INSERT INTO t VALUES (3, 3) ON CONFLICT (id) DO UPDATE SET value = 3; COMMIT",
    "SELECT nextval('numbers')",
    "SELECT get_secret()",
    "SELECT relname FROM pg_class",
    "CALL do_nothing()",
    "DO $$ BEGIN END $$",
    "EXPLAIN SELECT * FROM t",
    "SET ROLE manager",
]


@pytest.fixture
def proxied_cluster(create_cluster, tmp_path):
    cluster = create_cluster(masters=1)
    with (
        cluster.open_connection() as connection,
        closing(ProxiedGateway(cluster, tmp_path)) as gateway,
    ):
        yield connection, gateway


def observe_and_roll_back(connection, statement):
    outcome = observe_statement(connection, statement)
    connection.rollback()
    return outcome


def test_cut_off_gateway_serves_until_it_misses_ddl(proxied_cluster):
    admin, gateway = proxied_cluster
    admin.execute(SETUP)
    with (
        gateway.open_connection(**CLERK) as clerk,
        gateway.open_connection(**CLERK) as snapshot_reader,
        gateway.open_connection(**CLERK) as cursor_reader,
    ):
        assert fetch_value(clerk, "SELECT nextval('numbers')") == 1
        snapshot_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        cursor_reader.execute("BEGIN; DECLARE early CURSOR FOR SELECT generate_series(1, 3)")
        gateway.proxy.is_blocked = True
        assert fetch_value(clerk, "SELECT nextval('numbers')") == 2
        clerk.execute("UPDATE t SET value = 5 WHERE id = 1")
        gateway.open_connection(**CLERK).close()

        admin.execute("DROP OWNED BY clerk; DROP ROLE clerk")
        assert observe_and_roll_back(snapshot_reader, "TABLE t") == "40001"
        assert observe_and_roll_back(cursor_reader, "FETCH early; SELECT get_secret()") == "40001"
        for statement in CHECKED_STATEMENTS:
            assert (statement, observe_and_roll_back(clerk, statement)) == (statement, "40001")
        with pytest.raises(psycopg.errors.SerializationFailure):
            with clerk.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write_row((4, 4))
        with pytest.raises(psycopg.OperationalError, match="applied all DDL"):
            gateway.open_connection(**CLERK)
        assert fetch_rows(admin, "TABLE t") == [(1, 5)]

        gateway.proxy.is_blocked = False
        wait_until(lambda: observe_statement(clerk, "TABLE t") != "40001")
        assert observe_statement(clerk, "TABLE t") == "42501"
    with gateway.open_connection() as connection:
        assert fetch_rows(connection, "TABLE t") == [(1, 5)]


def test_pings_between_point_reads_confirm_no_later_statement(proxied_cluster):
    admin, gateway = proxied_cluster
    admin.execute(SETUP)
    with gateway.open_connection(**CLERK) as clerk:
        # A session pings the servers from which it has read, several times per second.
        for _ in range(15):
            clerk.execute("TABLE t")
            time.sleep(0.2)
            clerk.execute("SELECT * FROM t WHERE id = 1")
        gateway.proxy.is_blocked = True
        admin.execute("REVOKE manager FROM clerk")
        assert observe_statement(clerk, "SET ROLE manager") == "40001"


def test_cut_off_gateway_without_tables_repeats_no_sequence_value(proxied_cluster):
    admin, gateway = proxied_cluster
    admin.execute("CREATE SEQUENCE numbers")
    with gateway.open_connection() as connection:
        assert fetch_value(connection, "SELECT nextval('numbers')") == 1
        gateway.proxy.is_blocked = True
        assert fetch_value(connection, "SELECT nextval('numbers')") == 2
        admin.execute("SELECT setval('numbers', 2)")
        assert fetch_value(admin, "SELECT nextval('numbers')") == 3
        assert observe_statement(connection, "SELECT nextval('numbers')") == "40001"


def test_write_that_was_buffered_while_cut_off_does_not_commit_later(proxied_cluster):
    admin, gateway = proxied_cluster
    admin.execute(SETUP)
    upsert = "INSERT INTO t VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET value = 2"
    with gateway.open_connection(**CLERK) as clerk, gateway.open_connection() as observer:
        gateway.proxy.is_blocked = True
        admin.execute("REVOKE ALL ON t FROM clerk")
        clerk.execute("BEGIN")
        observe_statement(clerk, upsert)
        gateway.proxy.is_blocked = False
        wait_until(lambda: observe_statement(observer, "TABLE t") != "40001")
        observe_statement(clerk, "COMMIT")
    assert fetch_rows(admin, "TABLE t") == [(1, 1)]


def test_idle_transaction_does_not_keep_an_older_catalog(create_cluster):
    cluster = create_cluster(gateways=2, masters=1)
    with (
        cluster.open_connection("gateway-0") as admin,
        cluster.open_connection("gateway-1") as idle,
        cluster.open_connection("gateway-1") as other,
    ):
        admin.execute(SETUP + "CREATE TABLE next (LIKE t INCLUDING ALL)")
        with cluster.open_connection("gateway-1", **CLERK) as clerk:
            clerk.execute("BEGIN; TABLE t")
            admin.execute("REVOKE ALL ON t FROM clerk")
            assert observe_statement(clerk, "TABLE t") == "42501"
        idle.execute("BEGIN; INSERT INTO t VALUES (2, 2)")
        admin.execute("ALTER TABLE t RENAME TO previous; ALTER TABLE next RENAME TO t")
        other.execute("INSERT INTO t VALUES (3, 3)")
        with pytest.raises(psycopg.OperationalError):
            idle.execute("COMMIT")
        assert fetch_rows(admin, "TABLE t") == [(3, 3)]
        assert fetch_rows(admin, "TABLE previous") == [(1, 1)]


def test_setval_is_in_force_across_master_failovers(create_cluster):
    cluster = create_cluster(gateways=2)
    with (
        cluster.open_connection("gateway-0") as first,
        cluster.open_connection("gateway-1") as second,
    ):
        first.execute("CREATE SEQUENCE numbers")
        for index, master in enumerate(cluster.list_node_names("master"), 1):
            cluster.kill_nodes(master)
            first.execute("SELECT setval('numbers', %s)", [index * 1_000_000])
            assert fetch_value(second, "SELECT nextval('numbers')") == index * 1_000_000 + 1
            cluster.start_nodes(master)


def test_eviction_of_one_gateway_fails_no_statement_on_the_others(create_cluster):
    cluster = create_cluster(gateways=3, masters=1)
    is_finished = Event()

    def increment_value(gateway):
        count = 0
        with cluster.open_connection(gateway) as connection:
            while not is_finished.is_set():
                count += connection.execute("UPDATE t SET value = value + 1 WHERE id = 1").rowcount
                connection.execute("SELECT get_secret(); TABLE t")
        return count

    with cluster.open_connection("gateway-0") as admin, ThreadPoolExecutor(4) as pool:
        admin.execute(SETUP)
        counts = [pool.submit(increment_value, f"gateway-{index % 2}") for index in range(4)]
        try:
            cluster.kill_nodes("gateway-2")
            for index in range(10):
                admin.execute(f"CREATE ROLE role_{index}")
        finally:
            is_finished.set()
        expected_value = 1 + sum(count.result() for count in counts)
        assert fetch_value(admin, "SELECT value FROM t") == expected_value

"""DDL commits together with the writes of its transaction, or not at all."""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import psycopg
import pytest
from cluster_control import wait_until
from sql.gateway.test_gateways import try_query
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

ROW_COUNT = 100_000
RELOADS = {
    "truncate": f"TRUNCATE t; INSERT INTO t SELECT generate_series(1, {ROW_COUNT}), {{version}}",
    "swap": """
        CREATE TABLE next (LIKE t INCLUDING ALL); INSERT INTO next SELECT id, {version} FROM t;
        DROP TABLE t; ALTER TABLE next RENAME TO t
    """,
}
STATE_QUERY = "SELECT count(*), min(value), max(value), (SELECT max(id) FROM versions) FROM t"


@pytest.fixture
def tables(session):
    session.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int NOT NULL); INSERT INTO t VALUES (1, 10);
        CREATE TABLE other (id int PRIMARY KEY);
        CREATE TABLE ranged (id int PRIMARY KEY) PARTITION BY RANGE (id);
        SELECT nyala.add_range_partition('ranged', 0, 10);
        SELECT nyala.add_range_partition('ranged', 10, 20);
        INSERT INTO ranged VALUES (1), (11)
    """)
    return session


def describe_schema(connection):
    return [
        fetch_rows(connection, statement)
        for statement in [
            "SELECT relname, relacl::text FROM pg_class"
            " WHERE relnamespace = current_schema::regnamespace ORDER BY 1",
            "TABLE t",
            "TABLE ranged ORDER BY id",
            "SELECT * FROM nyala.list_range_partitions('ranged')",
        ]
    ]


@pytest.mark.parametrize(
    "statement",
    [
        "TRUNCATE t",
        "TRUNCATE t; INSERT INTO t VALUES (2, 20)",
        "DROP TABLE t",
        "ALTER TABLE t RENAME TO previous",
        "ALTER TABLE t DROP value",
        "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1)",
        RELOADS["swap"].format(version=2),
        "GRANT SELECT ON t TO PUBLIC",
        "SELECT nyala.drop_range_partition('ranged', 0, 10)",
    ],
)
def test_failed_commit_has_no_ddl(tables, open_session, statement):
    expected_schema = describe_schema(tables)
    tables.execute(f"BEGIN; INSERT INTO other VALUES (1); {statement}")
    open_session().execute("INSERT INTO other VALUES (1)")
    assert observe_statement(tables, "COMMIT") in ("23505", "40001")
    assert describe_schema(tables) == expected_schema
    tables.execute("UPDATE t SET value = 11; INSERT INTO ranged VALUES (2)")


def test_failed_ddl_has_no_writes(tables):
    overlap = "SELECT nyala.add_range_partition('ranged', 5, 15)"
    assert isinstance(observe_statement(tables, f"UPDATE t SET value = 0; {overlap}"), str)
    assert fetch_rows(tables, "TABLE t") == [(1, 10)]


def test_writes_commit_with_the_ddl_of_existing_tables(tables):
    tables.execute("""
        INSERT INTO t VALUES (2, 20); ALTER TABLE t ADD note text DEFAULT 'x';
        ALTER TABLE other RENAME id TO key; ALTER TABLE other RENAME TO renamed;
        INSERT INTO renamed SELECT id FROM ranged;
        SELECT nyala.drop_range_partition('ranged', 0, 10)
    """)
    assert fetch_rows(tables, "TABLE t ORDER BY id") == [(1, 10, "x"), (2, 20, "x")]
    assert fetch_rows(tables, "SELECT key FROM renamed ORDER BY 1") == [(1,), (11,)]
    assert fetch_rows(tables, "TABLE ranged") == [(11,)]


def test_reloaded_table_gets_further_ranges(tables):
    tables.execute("TRUNCATE ranged; INSERT INTO ranged VALUES (2), (12)")
    tables.execute("SELECT nyala.add_range_partition('ranged', 20, 30)")
    tables.execute("INSERT INTO ranged VALUES (22)")
    assert fetch_value(tables, "SELECT sum(id) FROM ranged") == 36


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("SELECT nyala.add_range_partition('ranged', 20, 30)", "INSERT INTO ranged VALUES (20)"),
        ("SELECT nyala.drop_range_partition('ranged', 0, 10)", "INSERT INTO ranged VALUES (12)"),
    ],
)
def test_combination_that_cannot_be_atomic_is_rejected_at_its_statement(tables, first, second):
    tables.execute(f"BEGIN; {first}")
    assert observe_statement(tables, second) == "0A000"


def create_versioned_tables(connection):
    connection.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, value int); CREATE TABLE versions (id int PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, {ROW_COUNT}), 0; INSERT INTO versions VALUES (0)
    """)


def make_reload(method, version):
    return f"{RELOADS[method].format(version=version)}; INSERT INTO versions VALUES ({version})"


def count_tablets(cluster):
    return json.loads(cluster.run_command("status", "--json").stdout)["health"]["tablet_count"]


@pytest.mark.parametrize("method", RELOADS)
def test_other_gateway_sees_a_reload_at_one_timestamp(create_cluster, method):
    cluster = create_cluster(gateways=2, masters=1)
    is_finished = Event()

    def read_states():
        states = set()
        with cluster.open_connection("gateway-1") as connection:
            while not is_finished.is_set():
                try:
                    states.update(fetch_rows(connection, STATE_QUERY))
                except psycopg.Error as error:
                    # The tablets that the query had chosen were replaced meanwhile.
                    assert error.sqlstate in ("40001", "72000")
            return states | set(fetch_rows(connection, STATE_QUERY))

    with cluster.open_connection("gateway-0") as connection, ThreadPoolExecutor(2) as pool:
        create_versioned_tables(connection)
        readers = [pool.submit(read_states) for _ in range(2)]
        try:
            for version in range(1, 6):
                connection.execute(make_reload(method, version))
        finally:
            is_finished.set()
    for reader in readers:
        assert reader.result() <= {(ROW_COUNT, *[version] * 3) for version in range(6)}
        assert (ROW_COUNT, 5, 5, 5) in reader.result()


@pytest.mark.parametrize("method", RELOADS)
def test_killed_gateway_reloads_all_or_nothing(create_cluster, method):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection:
        create_versioned_tables(connection)
        connection.execute(f"BEGIN; {make_reload(method, 1)}")
        start_time = time.monotonic()
        connection.execute("COMMIT")
        commit_duration = time.monotonic() - start_time
    tablet_count = count_tablets(cluster)
    committed_version = 1
    for version, fraction in enumerate([0.1, 0.4, 0.6, 0.75, 0.9], 2):
        with cluster.open_connection() as connection:
            connection.execute(f"BEGIN; {make_reload(method, version)}")
            pid = connection.info.backend_pid
            connection.pgconn.send_query(b"COMMIT")
            time.sleep(fraction * commit_duration)
            os.kill(pid, signal.SIGKILL)
            connection.close()
        [state] = wait_until(lambda: try_query(cluster, STATE_QUERY))
        assert state in [(ROW_COUNT, *[value] * 3) for value in (committed_version, version)]
        committed_version = state[1]
    wait_until(lambda: count_tablets(cluster) == tablet_count)


def test_dropped_table_fails_no_snapshot_of_other_tables(create_cluster):
    cluster = create_cluster(gateways=2, masters=1)
    is_finished = Event()

    def read_table(gateway):
        with cluster.open_connection(gateway) as connection:
            while not is_finished.is_set():
                connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; COMMIT")

    with cluster.open_connection("gateway-0") as connection, ThreadPoolExecutor(4) as pool:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
        readers = [pool.submit(read_table, f"gateway-{index % 2}") for index in range(4)]
        try:
            for _ in range(20):
                connection.execute("CREATE TABLE other (id int PRIMARY KEY)")
                connection.execute("DROP TABLE other")
        finally:
            is_finished.set()
    for reader in readers:
        reader.result()


def test_concurrent_ddl_statements_on_two_gateways_succeed(create_cluster):
    cluster = create_cluster(gateways=2, masters=1)

    def create_objects(gateway_index):
        with cluster.open_connection(f"gateway-{gateway_index}") as connection:
            for index in range(gateway_index, 20, 2):
                connection.execute(f"CREATE VIEW view_{index} AS SELECT")
                connection.execute(
                    "SELECT nyala.add_range_partition('t', %s, %s)", [index, index + 1]
                )

    with cluster.open_connection() as connection, ThreadPoolExecutor(2) as pool:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)")
        list(pool.map(create_objects, range(2)))
        assert (
            fetch_value(connection, "SELECT count(*) FROM nyala.list_range_partitions('t')") == 20
        )
        assert (
            fetch_value(connection, "SELECT count(*) FROM pg_views WHERE schemaname = 'public'")
            == 20
        )


def test_other_gateway_never_pairs_old_names_with_new_rows(create_cluster):
    cluster = create_cluster(gateways=2, masters=1)
    writer = cluster.open_connection("gateway-0")
    writer.execute("""
        CREATE TABLE active (parity int PRIMARY KEY); INSERT INTO active VALUES (0);
        CREATE TABLE standby (parity int PRIMARY KEY); INSERT INTO standby VALUES (1);
        CREATE TABLE swaps (id int PRIMARY KEY)
    """)
    is_finished = Event()

    def read_states(query):
        states = set()
        with cluster.open_connection("gateway-1") as connection:
            while not is_finished.is_set():
                try:
                    states.add(fetch_value(connection, query))
                except psycopg.errors.SerializationFailure:
                    states.add("40001")
        return states

    with ThreadPoolExecutor() as pool:
        query = "SELECT parity = (SELECT count(*) % 2 FROM swaps) FROM active"
        readers = [pool.submit(read_states, query) for _ in range(3)]
        bystander = pool.submit(read_states, "SELECT count(*) >= 0 FROM swaps")
        try:
            for index in range(30):
                writer.execute(f"""
                    ALTER TABLE active RENAME TO previous; ALTER TABLE standby RENAME TO active;
                    ALTER TABLE previous RENAME TO standby; INSERT INTO swaps VALUES ({index})
                """)
        finally:
            is_finished.set()
    for reader in readers:
        assert reader.result() - {"40001"} == {True}
    assert bystander.result() == {True}
    writer.close()

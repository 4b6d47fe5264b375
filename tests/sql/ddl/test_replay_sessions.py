"""The sessions of a gateway delay its replay of DDL, but never change the result."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nyala
import pytest
from cluster_control import wait_until
from sql.statements import execute_statements, try_statement

REPLAY_WAIT_QUERY = """
    SELECT 1 FROM pg_stat_activity
    WHERE backend_type = 'nyala catalog worker' AND wait_event_type = 'Lock'
"""


@pytest.fixture
def gateways(create_cluster):
    return create_cluster(masters=1, tservers=1, gateways=2)


def read_gateway_log(cluster, name):
    return Path(cluster.get_node(name)["log_path"]).read_text()


def commit_during_replay(cluster, session, statement):
    """Commits `session` while gateway-1's replay of `statement` waits for it."""
    observer = cluster.open_connection("gateway-1")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.open_connection("gateway-0").execute, statement)
        wait_until(lambda: result.done() or observer.execute(REPLAY_WAIT_QUERY).fetchall())
        try_statement(session, "COMMIT")
        result.result()


def wait_for_table_lock(observer, session, table_name):
    query = "SELECT 1 FROM pg_locks WHERE pid = %s AND relation = %s::regclass"
    wait_until(lambda: observer.execute(query, [session.info.backend_pid, table_name]).fetchall())


def test_concurrent_catalog_changes_do_not_make_a_gateway_skip_ddl(gateways):
    first, second = gateways.open_connection("gateway-0"), gateways.open_connection("gateway-1")
    first.execute("""
        CREATE ROLE employee LOGIN PASSWORD 'secret';
        CREATE TABLE orders (id int PRIMARY KEY); ALTER TABLE orders OWNER TO employee;
        CREATE TABLE salaries (id int PRIMARY KEY); GRANT ALL ON salaries TO employee
    """)
    employee = gateways.open_connection("gateway-1", user="employee", password="secret")
    employee.execute("""
        BEGIN;
        SELECT pg_restore_relation_stats('schemaname', 'public', 'relname', 'salaries',
                                         'relpages', 5)
    """)
    commit_during_replay(gateways, employee, "REVOKE ALL ON salaries FROM employee")
    employee = gateways.open_connection("gateway-1", user="employee", password="secret")
    assert try_statement(employee, "TABLE salaries") == "42501"

    execute_statements(employee, "CREATE TEMPORARY TABLE scratch ()", "BEGIN; DROP TABLE scratch")
    commit_during_replay(gateways, employee, "REASSIGN OWNED BY employee TO postgres")
    second.execute("DROP OWNED BY employee")
    assert "orders" in nyala.connect(gateways.directory).list_tables()


@pytest.mark.parametrize(
    ("temporary_object", "statement", "query", "expected_rows"),
    [
        (
            "CREATE TEMPORARY TABLE saved AS SELECT array_agg(trucks) FROM trucks",
            "ALTER TABLE trucks ADD distance int DEFAULT 0",
            "TABLE trucks",
            [(1, 0)],
        ),
        (
            "SET ROLE analyst; CREATE TEMPORARY TABLE scratch ()",
            "DROP ROLE analyst",
            "SELECT 1 FROM pg_roles WHERE rolname = 'analyst'",
            [],
        ),
    ],
)
def test_only_the_session_with_a_blocking_temporary_object_ends(
    gateways, temporary_object, statement, query, expected_rows
):
    first = gateways.open_connection("gateway-0")
    first.execute("CREATE ROLE analyst; CREATE TABLE trucks (id int PRIMARY KEY)")
    first.execute("INSERT INTO trucks VALUES (1)")
    blocking, unrelated = (gateways.open_connection("gateway-1") for _ in range(2))
    blocking.execute(temporary_object)
    unrelated.execute("CREATE TEMPORARY VIEW results AS SELECT id FROM trucks")
    first.execute(statement)
    assert try_statement(unrelated, query) == expected_rows
    assert try_statement(unrelated, "TABLE results") == [(1,)]


def test_a_temporary_object_that_blocks_ddl_indirectly_is_found(gateways):
    first = gateways.open_connection("gateway-0")
    first.execute("CREATE TABLE trucks (id int PRIMARY KEY); INSERT INTO trucks VALUES (1)")
    first.execute("CREATE VIEW whole_rows AS SELECT trucks FROM trucks")
    blocking, unrelated = (gateways.open_connection("gateway-1") for _ in range(2))
    blocking.execute("CREATE TEMPORARY TABLE saved (value whole_rows)")
    first.execute("ALTER TABLE trucks ADD distance int DEFAULT 0")
    assert try_statement(unrelated, "TABLE trucks") == [(1, 0)]


def test_a_commit_that_blocks_ddl_is_not_reported_as_failed(gateways):
    administrator, observer = (gateways.open_connection(f"gateway-{index}") for index in (1, 0))
    administrator.execute("""
        CREATE TABLE counters (id int PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE PROCEDURE increment_counter(key int) LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO counters VALUES (key, 1)
                ON CONFLICT (id) DO UPDATE SET value = counters.value + 1;
            COMMIT;
        END $$;
        INSERT INTO counters VALUES (0, 0), (1, 0)
    """)
    for key, statement in enumerate(
        ["UPDATE counters SET value = value + 1 WHERE id = %s", "CALL increment_counter(%s)"]
    ):
        session = gateways.open_connection("gateway-0")
        session.execute("TABLE counters")
        message = f"ending the transaction of process {session.info.backend_pid},"
        administrator.execute(f"BEGIN; CREATE POLICY unused_{key} ON counters USING (true)")
        with ThreadPoolExecutor() as executor:
            gateways.pause_nodes("tserver-0")
            try:
                write = executor.submit(session.execute, statement, [key])
                # No query can observe the write's lock while the tablet server is paused.
                time.sleep(1)
                ddl = executor.submit(administrator.execute, "COMMIT")
                wait_until(
                    lambda: ddl.done() or message in read_gateway_log(gateways, "gateway-0")  # noqa: B023
                )
            finally:
                gateways.resume_nodes("tserver-0")
        ddl.result()
        (value,) = observer.execute("SELECT value FROM counters WHERE id = %s", [key]).fetchone()
        assert (getattr(write.exception(), "sqlstate", "00000"), value) not in [
            ("40001", 1),
            ("00000", 0),
        ]


@pytest.mark.parametrize("prefix", ["", "BEGIN; TABLE trucks; SAVEPOINT attempt;"])
def test_a_running_query_that_blocks_ddl_keeps_its_connection(gateways, prefix):
    owner = gateways.open_connection("gateway-0")
    reader, observer = (gateways.open_connection("gateway-1") for _ in range(2))
    owner.execute("""
        CREATE TABLE trucks (id int PRIMARY KEY); INSERT INTO trucks VALUES (1);
        CREATE FUNCTION format_label(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(600);
        EXCEPTION WHEN OTHERS THEN RETURN NULL;
        END $$
    """)
    with ThreadPoolExecutor() as executor:
        query = executor.submit(
            try_statement, reader, f"{prefix} SELECT format_label(id) FROM trucks"
        )
        wait_for_table_lock(observer, reader, "trucks")
        ddl = executor.submit(owner.execute, "ALTER TABLE trucks ADD note text")
        assert query.result() == "40001"
        reader.execute("ROLLBACK")
        ddl.result()
    assert try_statement(reader, "TABLE trucks") == [(1, None)]


def test_replay_stays_in_the_lock_queue(gateways):
    owner = gateways.open_connection("gateway-0")
    holder, observer = (gateways.open_connection("gateway-1") for _ in range(2))
    owner.execute("CREATE TABLE trucks (id int PRIMARY KEY)")
    holder.execute("BEGIN; TABLE trucks")
    with ThreadPoolExecutor() as executor:
        ddl = executor.submit(owner.execute, "CREATE POLICY everyone ON trucks USING (true)")
        wait_until(lambda: ddl.done() or observer.execute(REPLAY_WAIT_QUERY).fetchall())
        observer.execute("BEGIN; LOCK TABLE trucks IN ACCESS SHARE MODE")
        assert try_statement(observer, "SELECT polname FROM pg_policy") == [("everyone",)]
        ddl.result()


def test_each_gateway_manages_its_own_sessions(gateways):
    administrator = gateways.open_connection("gateway-0")
    administrator.execute("CREATE ROLE analyst LOGIN PASSWORD 'secret'")
    sessions = []
    for name in ["gateway-0", "gateway-1"]:
        sessions.append(gateways.open_connection(name, user="analyst", password="secret"))
    statement = f"SELECT pg_terminate_backend({sessions[1].info.backend_pid})"
    assert try_statement(administrator, statement) == [(False,)]

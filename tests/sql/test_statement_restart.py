"""An autocommit statement starts again when another gateway replaces its table."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from cluster_control import wait_until
from history.faults import list_proxy_pids, send_signal
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

SETUP = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 2);
    CREATE TABLE other (id int PRIMARY KEY) WITH (tablets = 1);
    INSERT INTO t VALUES (1, 10); INSERT INTO other VALUES (1);
    CREATE FUNCTION get_value(key int) RETURNS int STABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT value FROM t WHERE id = key); END';
    CREATE FUNCTION add_one(key int) RETURNS int LANGUAGE sql
        AS 'UPDATE t SET value = value + 1 WHERE id = key RETURNING value'
"""
SWAP = """
    CREATE TABLE next (id int PRIMARY KEY, value {}) WITH (tablets = 2);
    INSERT INTO next VALUES (1, 20); DROP TABLE t; ALTER TABLE next RENAME TO t
"""
RELOADS = [SWAP.format("int"), "TRUNCATE t; INSERT INTO t VALUES (1, 20)"]
# Takes the statement's snapshot, waits for the test's lock, and returns 1.
KEY = "(SELECT id FROM other WHERE pg_advisory_xact_lock_shared(id)::text = '')"
QUERY = f"SELECT value FROM t WHERE id = {KEY}"
UPDATE = f"UPDATE t SET value = value + 1 WHERE id = {KEY}"


def run_simple_query(connection, statement):
    cursor = connection.execute(statement, prepare=False)
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def run_prepared_statement(connection, statement):
    cursor = connection.execute(statement, prepare=True, binary=True)
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def run_copy(connection, statement):
    with connection.cursor().copy(statement) as copy:
        return list(copy.rows())


def count_waiters(connection):
    return fetch_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted")


@pytest.fixture
def two_gateways(create_cluster):
    return create_cluster(gateways=2, masters=1)


def run_during_reload(cluster, reload, run_statement, statement, is_slow=False):
    """Returns the statement's result, and the value that it has left in the table."""
    with (
        cluster.open_connection("gateway-1") as reloader,
        cluster.open_connection("gateway-0") as connection,
        ThreadPoolExecutor(2) as pool,
        cluster.open_connection("gateway-0") as locker,
    ):
        reloader.execute(SETUP)
        connection.execute(f"PREPARE prepared AS {QUERY}; CREATE TEMPORARY TABLE local (value int)")
        locker.execute("SELECT pg_advisory_lock(1)")
        result = pool.submit(run_statement, connection, statement)
        wait_until(lambda: count_waiters(locker) == 1)
        if is_slow or "RENAME" not in reload:
            reloaded = pool.submit(reloader.execute, reload)
            reloaded.result()
        else:
            # A swap returns only after the statement, so the old tablet must show its commit.
            locker.execute("BEGIN; TABLE t")
            reloaded = pool.submit(reloader.execute, reload)
            wait_until(lambda: observe_statement(locker, "SELECT FROM t WHERE id = 1") == "40001")
            locker.execute("ROLLBACK")
        locker.execute("SELECT pg_advisory_unlock(1)")
        reloaded.result()
        return result.result(), fetch_value(connection, "SELECT value FROM t")


@pytest.mark.parametrize("reload", RELOADS, ids=["swap", "truncate"])
@pytest.mark.parametrize("run_statement", [run_simple_query, run_prepared_statement])
def test_statement_uses_the_reloaded_table(two_gateways, reload, run_statement):
    for statement, expected in [
        (QUERY, ([(20,)], 20)),
        (f"SELECT 0 UNION ALL {QUERY}", ([(0,), (20,)], 20)),
        (f"SELECT get_value({KEY})", ([(20,)], 20)),
        (f"SELECT add_one(({QUERY}) / 20)", ([(21,)], 21)),
        (f"{UPDATE} RETURNING value", ([(21,)], 21)),
        (
            f"INSERT INTO t VALUES ({KEY}) ON CONFLICT (id) DO UPDATE SET value = 5",
            ("INSERT 0 1", 5),
        ),
        (f"INSERT INTO local SELECT 0 UNION ALL {QUERY} RETURNING value", ([(0,), (20,)], 20)),
        (f"DO $$BEGIN {UPDATE}; END$$", ("DO", 21)),
        ("EXECUTE prepared", ([(20,)], 20)),
        (f"CREATE TEMPORARY TABLE copied AS {QUERY} AND value = 20", ("SELECT 1", 20)),
    ]:
        actual = run_during_reload(two_gateways, reload, run_statement, statement)
        assert (statement, actual) == (statement, expected)


def test_restart_keeps_parameters_and_copy_output(two_gateways):
    def run_with_parameter(connection, statement):
        return connection.execute(statement, [15]).fetchall()

    for reload in RELOADS:
        statement = f"SELECT ({QUERY}) + %s"
        assert run_during_reload(two_gateways, reload, run_with_parameter, statement)[0] == [(35,)]
        statement = f"COPY (SELECT 0 UNION ALL {QUERY}) TO STDOUT"
        assert run_during_reload(two_gateways, reload, run_copy, statement)[0] == [("0",), ("20",)]


def test_query_that_blocks_a_replay_restarts(two_gateways):
    actual = run_during_reload(two_gateways, RELOADS[0], run_simple_query, QUERY, is_slow=True)
    assert actual == ([(20,)], 20)


def test_write_that_blocks_a_replay_while_it_awaits_a_server_restarts(two_gateways):
    """Its recovery conflict stays pending until the first attempt has failed."""
    gateway = two_gateways.get_node("gateway-0")
    with (
        two_gateways.open_connection("gateway-1") as reloader,
        two_gateways.open_connection("gateway-0") as connection,
        ThreadPoolExecutor(2) as pool,
    ):
        reloader.execute(SETUP)
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        # The plan's notice shows that the statement has locked the table.
        connection.execute("SET client_min_messages = log; SET debug_print_plan = on")
        proxy_pids = list_proxy_pids(gateway["pid"])
        send_signal(proxy_pids, signal.SIGSTOP)
        try:
            statement = "UPDATE t SET value = value + 1 WHERE id = 1 RETURNING value"
            result = pool.submit(run_simple_query, connection, statement)
            wait_until(lambda: "plan:" in notices)
            reloaded = pool.submit(reloader.execute, RELOADS[0])
            wait_until(lambda: "blocks the DDL log" in Path(gateway["log_path"]).read_text())
        finally:
            send_signal(proxy_pids, signal.SIGCONT)
        reloaded.result()
        assert result.result() == [(21,)]


def test_only_a_simple_query_can_change_its_result_type(two_gateways):
    reload = SWAP.format("text")
    assert run_during_reload(two_gateways, reload, run_simple_query, QUERY) == ([("20",)], "20")
    statement = f"UPDATE t SET value = '21' WHERE id = {KEY} RETURNING *"
    assert run_during_reload(two_gateways, reload, run_simple_query, statement)[0] == [(1, "21")]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="must not change result type"):
        run_during_reload(two_gateways, reload, run_prepared_statement, QUERY)


def test_query_that_has_sent_rows_does_not_repeat_them(two_gateways):
    statement = f"SELECT generate_series(1, 100000) UNION ALL {QUERY}"
    with pytest.raises(psycopg.errors.SerializationFailure):
        run_during_reload(two_gateways, RELOADS[0], run_simple_query, statement)


def test_procedure_that_has_committed_is_not_repeated(two_gateways):
    statement = f"DO $$BEGIN INSERT INTO local VALUES (1); COMMIT; {UPDATE}; END$$"
    with pytest.raises(psycopg.errors.SerializationFailure):
        run_during_reload(two_gateways, RELOADS[0], run_simple_query, statement)


def test_statement_that_changes_its_session_is_not_repeated(two_gateways):
    for statement in (
        f"{UPDATE} AND pg_try_advisory_lock(7)",
        f"DO $$BEGIN PREPARE twice AS SELECT; {UPDATE}; END$$",
    ):
        with pytest.raises(psycopg.errors.SerializationFailure):
            run_during_reload(two_gateways, RELOADS[0], run_simple_query, statement)
    statement = """UPDATE t SET value = value + 1
        RETURNING value, pg_advisory_xact_lock_shared(1), pg_try_advisory_lock(8)"""
    with pytest.raises(psycopg.errors.SerializationFailure, match="concurrent writes"):
        run_during_reload(two_gateways, "UPDATE t SET value = 20", run_simple_query, statement)


def test_raised_serialization_failure_is_reported(session):
    assert observe_statement(session, "DO 'BEGIN RAISE serialization_failure; END'") == "40001"


def test_concurrent_setval_calls_succeed(two_gateways):
    def set_values(index):
        with two_gateways.open_connection(f"gateway-{index}") as connection:
            connection.execute(f"CREATE SEQUENCE numbers_{index}")
            for value in range(1, 20):
                call = f"setval('numbers_{index}', {value})"
                assert fetch_value(connection, f"SELECT {call}") == value
                connection.execute(f"INSERT INTO t VALUES (2 * {call} + {index})")
            return fetch_value(connection, f"SELECT nextval('numbers_{index}')")

    with two_gateways.open_connection() as connection, ThreadPoolExecutor(2) as pool:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
        assert list(pool.map(set_values, range(2))) == [20, 20]
        assert fetch_rows(connection, "SELECT count(*), max(id) FROM t") == [(38, 39)]

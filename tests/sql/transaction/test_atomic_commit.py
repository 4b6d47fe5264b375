"""A commit takes effect entirely or not at all, and what its transaction was told still holds."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest
from cluster_control import wait_until
from sql.write_comparison import fetch_rows, fetch_value, observe_statement

ROW_COUNT = 8
INITIAL_ROWS = [(key, 0, 0) for key in range(1, ROW_COUNT + 1)]
# The tablets cannot evaluate it, so the gateway reads the row.
READ_INCREMENT = "value = t.value + length(md5(coalesce(t.value, 0)::text)) / 32"
UPSERT = "INSERT INTO t VALUES ({}, 5, 0) ON CONFLICT (id) DO UPDATE SET "


@pytest.fixture
def writer(session):
    session.execute(
        """
        CREATE TABLE t (id int PRIMARY KEY, value bigint, other int) WITH (tablets = 4);
        CREATE TABLE log (id int PRIMARY KEY) WITH (tablets = 2)
        """
    )
    session.execute("INSERT INTO t SELECT generate_series(1, %s), 0, 0", (ROW_COUNT,))
    return session


def fetch_table(connection):
    return fetch_rows(connection, "SELECT * FROM t ORDER BY id")


def run_concurrently(open_session, session_count, run):
    connections = [open_session() for _ in range(session_count)]
    with ThreadPoolExecutor(session_count) as pool:
        return list(pool.map(run, connections))


def run_transfer(connection, account_count):
    source, target = random.sample(range(1, account_count + 1), 2)
    with connection.transaction():
        connection.execute("UPDATE t SET value = value - 5 WHERE id = %s", (source,))
        connection.execute(f"UPDATE t SET {READ_INCREMENT} WHERE id = %s", (target,))
        connection.execute("UPDATE t SET value = value + 4 WHERE id = %s", (target,))


def test_no_snapshot_shows_a_part_of_a_transfer(writer, open_session):
    def run_transfers(connection):
        commit_count = 0
        while commit_count < 40:
            with suppress(psycopg.errors.SerializationFailure):
                run_transfer(connection, ROW_COUNT)
                commit_count += 1

    with ThreadPoolExecutor(1) as pool:
        transfers = pool.submit(run_concurrently, open_session, 6, run_transfers)
        while not transfers.done():
            assert fetch_value(writer, "SELECT sum(value) FROM t") == 0
        transfers.result()
    assert fetch_value(writer, "SELECT sum(value) FROM t") == 0


def test_idempotent_requests_count_once(writer, open_session):
    def apply_requests(connection):
        for request_id in range(100):
            with suppress(psycopg.errors.UniqueViolation), connection.transaction():
                connection.execute("INSERT INTO log VALUES (%s)", (request_id,))
                connection.execute("UPDATE t SET value = value + 1 WHERE id = 1")

    run_concurrently(open_session, 3, apply_requests)
    assert fetch_value(writer, "SELECT value FROM t WHERE id = 1") == 100


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("UPDATE t SET value = value + 9223372036854775807", "22003"),
        ("INSERT INTO t SELECT generate_series(8, 100)", "23505"),
        ("INSERT INTO t SELECT 20 + id % 90 FROM generate_series(0, 90) id", "23505"),
        ("COPY t (id) FROM PROGRAM 'seq 8 100'", "23505"),
        (
            "INSERT INTO log VALUES (1);"
            + UPSERT.format(3)
            + "value = t.value + 9223372036854775807",
            "22003",
        ),
    ],
)
def test_one_failing_row_undoes_all(writer, statement, sqlstate):
    writer.execute("UPDATE t SET value = 1 WHERE id = 3")
    expected_rows = fetch_table(writer)
    assert observe_statement(writer, statement) == sqlstate
    assert fetch_table(writer) == expected_rows
    assert fetch_value(writer, "SELECT count(*) FROM log") == 0


SET_VALUE = "UPDATE t SET value = 7 WHERE id = 1"
SET_OTHER = "UPDATE t SET other = 7 WHERE id = 1"
DELETE_ROW = "DELETE FROM t WHERE id = 1"
INSERT_ROW = "INSERT INTO t VALUES (20, 0, 0)"
INCREMENT = "UPDATE t SET value = value + 1 WHERE id = 1"
GUARDED_UPSERT = UPSERT + "value = excluded.value WHERE t.value < excluded.value"
# A transaction's statements, a concurrent statement, and the result of the commit.
CONFLICT_CASES = [
    (INCREMENT, SET_VALUE, "COMMIT"),
    (INCREMENT, DELETE_ROW, "40001"),
    (f"{INCREMENT} AND value < 1", INCREMENT, "40001"),
    (f"{INCREMENT} AND value < 9", SET_VALUE, "COMMIT"),
    (f"{INCREMENT} AND value < 0", "UPDATE t SET value = -1 WHERE id = 1", "40001"),
    (f"{INCREMENT} AND value < 0", SET_VALUE, "COMMIT"),
    (f"{INCREMENT} AND value < 0", DELETE_ROW, "COMMIT"),
    (f"{INCREMENT} AND md5(other::text) = md5('7')", SET_OTHER, "40001"),
    (f"{INCREMENT} AND md5(other::text) = md5('7')", SET_VALUE, "COMMIT"),
    ("UPDATE t SET value = 1 WHERE id = 20", INSERT_ROW, "40001"),
    (f"UPDATE t SET {READ_INCREMENT} WHERE id = 20", INSERT_ROW, "40001"),
    ("UPDATE t SET id = id WHERE id = 1", DELETE_ROW, "40001"),
    ("DELETE FROM t WHERE id = 20", INSERT_ROW, "40001"),
    (DELETE_ROW, DELETE_ROW, "40001"),
    (DELETE_ROW, SET_VALUE, "COMMIT"),
    (f"{DELETE_ROW} RETURNING value", SET_VALUE, "40001"),
    (f"{INCREMENT} RETURNING value", SET_VALUE, "40001"),
    (f"{INCREMENT} RETURNING value", SET_OTHER, "COMMIT"),
    ("UPDATE t SET value = 3 WHERE id = 1 RETURNING id, value", SET_VALUE, "COMMIT"),
    ("UPDATE t SET value = 3 WHERE id = 1 RETURNING old.value", SET_VALUE, "40001"),
    (f"UPDATE t SET {READ_INCREMENT}", SET_VALUE, "40001"),
    (f"UPDATE t SET {READ_INCREMENT}", DELETE_ROW, "40001"),
    (f"UPDATE t SET {READ_INCREMENT}", SET_OTHER, "COMMIT"),
    (f"{INCREMENT}; UPDATE t SET {READ_INCREMENT}", SET_VALUE, "40001"),
    (f"{INCREMENT}; SELECT value FROM t WHERE id = 1", SET_VALUE, "40001"),
    (f"{INCREMENT}; SELECT sum(value) FROM t", SET_VALUE, "40001"),
    (f"{INCREMENT}; SELECT count(*) FROM t WHERE other = 7", SET_OTHER, "40001"),
    (f"{INCREMENT}; SELECT other FROM t WHERE id = 1", SET_VALUE, "COMMIT"),
    (f"{INCREMENT}; SELECT value FROM t WHERE id = 1; {INCREMENT}", SET_OTHER, "COMMIT"),
    (f"{INCREMENT}; SELECT value FROM t; {INCREMENT}", SET_OTHER, "40001"),
    (f"{SET_VALUE}; SELECT value FROM t WHERE id = 1", INCREMENT, "COMMIT"),
    (f"{INCREMENT}; SAVEPOINT s; SELECT value FROM t; ROLLBACK TO s", SET_VALUE, "40001"),
    (f"SAVEPOINT s; {INCREMENT} RETURNING value; ROLLBACK TO s", SET_VALUE, "COMMIT"),
    (INSERT_ROW, INSERT_ROW, "23505"),
    (f"{INSERT_ROW} ON CONFLICT DO NOTHING", INSERT_ROW, "40001"),
    ("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING", DELETE_ROW, "40001"),
    ("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING RETURNING id", SET_VALUE, "COMMIT"),
    (UPSERT.format(1) + "value = t.value + 1", DELETE_ROW, "COMMIT"),
    (UPSERT.format(20) + "value = t.value + 1", INSERT_ROW, "COMMIT"),
    (GUARDED_UPSERT.format(1), SET_VALUE, "40001"),
    (GUARDED_UPSERT.format(1), DELETE_ROW, "COMMIT"),
    (GUARDED_UPSERT.format(20), INSERT_ROW, "COMMIT"),
    (f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {SET_VALUE}", SET_OTHER, "40001"),
]


def test_commit_fails_exactly_if_a_result_no_longer_holds(writer, open_session, subtests):
    other = open_session()
    for own_statements, other_statement, expected_result in CONFLICT_CASES:
        with subtests.test(own_statements, other_statement=other_statement):
            writer.execute("DELETE FROM log; DELETE FROM t")
            writer.execute("INSERT INTO t SELECT generate_series(1, %s), 0, 0", (ROW_COUNT,))
            writer.execute(f"BEGIN; {own_statements}; INSERT INTO log VALUES (1), (2), (3)")
            other.execute(other_statement)
            rows_before_commit = fetch_table(other)
            result = observe_statement(writer, "COMMIT")
            if expected_result == "COMMIT":
                assert result == ("COMMIT", [])
                assert fetch_value(other, "SELECT count(*) FROM log") == 3
            else:
                assert result == expected_result
                assert fetch_value(other, "SELECT count(*) FROM log") == 0
                assert fetch_table(other) == rows_before_commit


def test_row_with_many_operations_shows_concurrent_changes(writer, open_session):
    with writer.transaction():
        for _ in range(40):
            writer.execute(INCREMENT)
        with writer.transaction(force_rollback=True):
            for _ in range(40):
                writer.execute(INCREMENT)
        open_session().execute(SET_VALUE)
        assert fetch_value(writer, "SELECT value FROM t WHERE id = 1") == 47
    assert fetch_value(writer, "SELECT value FROM t WHERE id = 1") == 47


@pytest.mark.parametrize(
    "body",
    [
        INCREMENT,
        f"{INCREMENT}; BEGIN {INCREMENT}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END",
    ],
)
def test_transaction_increments_one_row_many_times(writer, body):
    writer.execute(f"DO $$ BEGIN FOR step IN 1..50000 LOOP {body}; END LOOP; END $$")
    assert fetch_value(writer, "SELECT value FROM t WHERE id = 1") == 50000


@pytest.mark.parametrize(
    "statement",
    [
        f"UPDATE t SET {READ_INCREMENT} WHERE id < 3",
        "UPDATE t SET value = add_one(value) WHERE id < 3",
        "SELECT increment_rows()",
        "SELECT * FROM increment_rows()",
        "CALL call_increment(NULL)",
        "DO 'BEGIN PERFORM increment_rows(); END'",
        "EXECUTE increment",
        f"EXPLAIN ANALYZE UPDATE t SET {READ_INCREMENT} WHERE id < 3",
    ],
)
@pytest.mark.parametrize("is_prepared", [False, True])
def test_autocommit_statement_is_retried(writer, open_session, statement, is_prepared):
    increment = f"UPDATE t SET {READ_INCREMENT} WHERE id < 3"
    writer.execute(
        f"""
        CREATE FUNCTION add_one(value bigint) RETURNS bigint LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO attempts DEFAULT VALUES; RETURN value + 1; END';
        CREATE FUNCTION increment_rows() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            PERFORM add_one(0), add_one(0);
            {increment};
            RETURN (SELECT value FROM t WHERE id = 1);
        END $$;
        CREATE PROCEDURE call_increment(OUT result bigint) LANGUAGE plpgsql
        AS 'BEGIN result := increment_rows(); END'
        """
    )

    def run_statements(connection):
        connection.execute(f"CREATE TEMP TABLE attempts (); PREPARE increment AS {increment}")
        cursors = [connection.execute(statement, prepare=is_prepared) for _ in range(15)]
        assert fetch_value(connection, "SELECT count(*) FROM attempts") in (0, 2 * 15)
        if not statement.startswith(("SELECT", "CALL")):
            return []
        return [value for cursor in cursors for (value,) in cursor]

    values = sum(run_concurrently(open_session, 4, run_statements), [])
    assert sorted(values) in ([], list(range(1, 61)))
    assert fetch_rows(writer, "SELECT value FROM t WHERE id < 3") == [(60,), (60,)]


def read_pipeline_result(connection):
    result = connection.pgconn.get_result()
    if result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
        assert connection.pgconn.get_result() is None
    return result


def test_statement_before_flush_and_sync_is_retried(writer, open_session):
    def run_statements(connection):
        connection.pgconn.enter_pipeline_mode()
        for _ in range(15):
            connection.pgconn.send_query_params(f"UPDATE t SET {READ_INCREMENT}".encode(), [])
            connection.pgconn.send_flush_request()
            connection.pgconn.pipeline_sync()
            assert read_pipeline_result(connection).command_status == b"UPDATE 8"
            read_pipeline_result(connection)

    run_concurrently(open_session, 4, run_statements)
    assert fetch_rows(writer, "SELECT DISTINCT value FROM t") == [(60,)]


def test_flush_inside_a_pipeline_returns_a_result_and_does_not_commit(writer, open_session):
    writer.pgconn.enter_pipeline_mode()
    writer.pgconn.send_query_params(INCREMENT.encode(), [])
    writer.pgconn.send_flush_request()
    writer.pgconn.send_query_params(INCREMENT.encode(), [])
    writer.pgconn.flush()
    assert read_pipeline_result(writer).command_status == b"UPDATE 1"
    assert fetch_table(open_session()) == INITIAL_ROWS
    writer.pgconn.pipeline_sync()
    for _ in range(2):
        read_pipeline_result(writer)
    assert fetch_table(open_session())[0] == (1, 2, 0)


@pytest.mark.parametrize("hot_column", ["value", "other"])
def test_read_modify_write_of_a_hot_row_does_not_starve(writer, open_session, hot_column):
    is_finished = threading.Event()
    upsert = (
        "INSERT INTO t SELECT generate_series(1, 8) ON CONFLICT (id)"
        f" DO UPDATE SET {hot_column} = t.{hot_column} + 1"
    )

    def run_upserts(connection):
        upsert_count = 0
        while not is_finished.is_set():
            upsert_count += connection.execute(upsert).rowcount // ROW_COUNT
        assert fetch_value(connection, "SHOW nyala.conflict_count") == "0"
        return upsert_count

    with ThreadPoolExecutor(1) as pool:
        upserts = pool.submit(run_concurrently, open_session, 6, run_upserts)
        try:
            wait_until(lambda: fetch_value(writer, f"SELECT min({hot_column}) FROM t") > 20)
            for _ in range(20):
                writer.execute(f"UPDATE t SET {READ_INCREMENT} WHERE id = 1")
        finally:
            is_finished.set()
    total = fetch_value(writer, "SELECT value + other FROM t WHERE id = 1")
    assert total == sum(upserts.result()) + 20
    if hot_column == "other":
        assert fetch_value(writer, "SHOW nyala.conflict_count") == "0"


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        (f"{INCREMENT} RETURNING chr(8364)", "22P05"),
        (f'{INCREMENT} RETURNING 1 AS U&"\\20AC"', "22P05"),
        (f"{INSERT_ROW} RETURNING chr(8364)", "22P05"),
        ("EXECUTE increment", "22P05"),
        ("SELECT chr(8364), write_and_run('')", "22P05"),
        ("CALL get_symbol(NULL)", "22P05"),
        (f"{INCREMENT} RETURNING pg_notify('', '')", "22023"),
        *(
            (template.format(action), sqlstate)
            for template in (
                "SELECT write_and_run('{}')",
                "DO $$ BEGIN PERFORM write_and_run('{}'); END $$",
                "BEGIN; SELECT write_and_run('{}'); COMMIT",
            )
            for action, sqlstate in [
                ("INSERT INTO deferred VALUES (1), (1)", "23505"),
                ("DECLARE c CURSOR WITH HOLD FOR SELECT 1 / random(0, 0)", "22012"),
                (
                    "CREATE TEMP TABLE parent (id int PRIMARY KEY) ON COMMIT DELETE ROWS;"
                    " CREATE TEMP TABLE child (id int REFERENCES parent)",
                    "0A000",
                ),
            ]
        ),
    ],
)
def test_late_error_means_no_effect(writer, statement, sqlstate):
    writer.execute(
        f"""
        CREATE FUNCTION write_and_run(action text) RETURNS void LANGUAGE plpgsql
        AS 'BEGIN {INCREMENT}; EXECUTE action; END';
        CREATE PROCEDURE get_symbol(OUT symbol text) LANGUAGE plpgsql
        AS 'BEGIN {INCREMENT}; symbol := chr(8364); END'
        """
    )
    writer.execute("CREATE TEMP TABLE deferred (id int UNIQUE DEFERRABLE INITIALLY DEFERRED)")
    writer.execute(f"PREPARE increment AS {INCREMENT} RETURNING chr(8364)")
    writer.execute("SET client_encoding = LATIN1")
    assert observe_statement(writer, statement) == sqlstate
    assert fetch_table(writer) == INITIAL_ROWS


def test_missing_binary_output_function_means_no_effect(writer):
    statement = f"{INCREMENT} RETURNING makeaclitem(0, 10, 'SELECT', false)"
    assert observe_statement(writer, statement, binary=True) == "42883"
    assert fetch_table(writer) == INITIAL_ROWS


def test_loop_that_commits_can_be_interrupted(writer, open_session):
    loop = "DO $$ BEGIN LOOP UPDATE t SET value = value + 1; COMMIT; END LOOP; END $$"
    # A commit that does not finish soon after the interruption has an unknown outcome.
    sqlstates = {"57014", "40003"}
    observer = open_session()
    with ThreadPoolExecutor(1) as pool:
        for _ in range(10):
            value = fetch_value(observer, "SELECT max(value) FROM t")
            result = pool.submit(observe_statement, writer, loop)
            wait_until(lambda v=value: fetch_value(observer, "SELECT max(value) FROM t") > v + 1)
            observer.execute("SELECT pg_cancel_backend(%s)", (writer.info.backend_pid,))
            assert result.result() in sqlstates
    writer.execute("SET statement_timeout = '50ms'")
    assert {observe_statement(writer, loop) for _ in range(10)} <= sqlstates
    assert fetch_value(observer, "SELECT count(DISTINCT value) FROM t") == 1


def test_too_large_transaction_is_rejected_at_its_statement(writer):
    writer.execute("SET nyala.max_transaction_rows = 50000")
    endless_insert = "INSERT INTO log SELECT generate_series(1, 2000000000)"
    with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="atomic_commit = off"):
        writer.execute(endless_insert)
    assert fetch_value(writer, "SELECT count(*) FROM log") == 0
    writer.execute("SET nyala.atomic_commit = off")
    assert writer.execute("INSERT INTO log SELECT generate_series(1, 60000)").rowcount == 60000


def test_row_cannot_grow_past_its_limit(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, a text, b text, c text)")
    session.execute("INSERT INTO t VALUES (1), (2)")
    update = "UPDATE t SET {} = repeat('x', 11 << 20) WHERE id = ANY (%s)"
    session.execute(update.format("a"), ([1],))
    session.execute(update.format("b"), ([1],))
    assert observe_statement(session, update.format("c"), ([1, 2],)) == "54000"
    assert fetch_value(session, "SELECT count(c) FROM t") == 0


def test_staged_statement_appears_at_once_or_not_at_all(session, open_session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, body text) WITH (tablets = 4)")
    session.execute("INSERT INTO t VALUES (100000)")
    insert = "INSERT INTO t SELECT id, repeat('x', 1000) FROM generate_series(1, %s) id"
    assert observe_statement(session, insert, (100000,)) == "23505"
    observer = open_session()
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(session.execute, insert, (99999,))
        while not result.done():
            assert fetch_value(observer, "SELECT count(*) FROM t") in (1, 100000)
        assert result.result().rowcount == 99999
    assert fetch_value(observer, "SELECT sum(length(body)) FROM t") == 99999 * 1000


def test_commit_per_row_has_no_conflicts(writer, open_session):
    writer.execute("SET nyala.atomic_commit = off")
    with writer.transaction():
        assert (
            writer.execute("UPDATE t SET value = 5 WHERE id IN (1, 2) AND value < 5").rowcount == 2
        )
        writer.execute(f"{INSERT_ROW} ON CONFLICT DO NOTHING")
        open_session().execute(f"{SET_VALUE}; {INSERT_ROW}")
    assert fetch_table(writer)[:2] == [(1, 7, 0), (2, 5, 0)]
    assert writer.execute("UPDATE t SET value = 6 WHERE id < 3 AND value < 6").rowcount == 1
    writer.execute(f"BEGIN; UPDATE t SET {READ_INCREMENT}")
    open_session().execute(INCREMENT)
    assert observe_statement(writer, "COMMIT") == "40001"
    writer.execute("BEGIN; INSERT INTO t VALUES (30, 0) ON CONFLICT DO NOTHING")
    writer.execute(f"UPDATE t SET {READ_INCREMENT} WHERE id = 30")
    open_session().execute("INSERT INTO t VALUES (30, 7)")
    assert observe_statement(writer, "COMMIT") == "40001"


def test_killed_gateway_leaves_no_partial_commit(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    victim, survivor = cluster.list_node_names("gateway")
    observer = cluster.open_connection(survivor)
    observer.execute(
        """
        CREATE TABLE t (id int PRIMARY KEY, value bigint) WITH (tablets = 6);
        CREATE TABLE log (id uuid PRIMARY KEY) WITH (tablets = 3)
        """
    )
    observer.execute("INSERT INTO t SELECT generate_series(1, 24), 0")
    state = "SELECT min(value), max(value), (SELECT count(*) FROM log) FROM t"

    def fetch_commit_count():
        (counts,) = fetch_rows(observer, state)
        assert len(set(counts)) == 1, counts
        return counts[0]

    def commit_until_killed(connection):
        acknowledged_count = 0
        with suppress(psycopg.OperationalError):
            while True:
                connection.execute(
                    "UPDATE t SET value = value + 1; INSERT INTO log VALUES (uuidv4())"
                )
                acknowledged_count += 1
        assert connection.closed
        return acknowledged_count

    for _ in range(3):
        initial_count = fetch_commit_count()
        with ThreadPoolExecutor(4) as pool:
            results = pool.map(
                commit_until_killed, [cluster.open_connection(victim) for _ in range(4)]
            )
            try:
                wait_until(lambda count=initial_count: fetch_commit_count() > count + 20)
            finally:
                cluster.kill_nodes(victim)
            acknowledged_count = sum(results)
        assert 0 <= fetch_commit_count() - initial_count - acknowledged_count <= 4
        cluster.start_nodes(victim)
    observer.close()

"""An autocommit statement is retried as a whole, and its aborted attempts leave nothing."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster_control import wait_until
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement
from sql.write_comparison import fetch_rows, fetch_value

INCREMENT = "UPDATE t SET value = value + 1 WHERE id = 1"
PAUSED_INCREMENT = f"{INCREMENT} RETURNING value, {PAUSE}"


@pytest.fixture
def writer(session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value smallint CHECK (value >= 0))")
    session.execute("INSERT INTO t VALUES (1, 1)")
    return session


@pytest.fixture
def try_with_conflict(writer, open_session):
    """A function that returns the outcome of a statement whose first attempt conflicts."""
    return lambda statement, concurrent_statement=INCREMENT: run_with_pause(
        writer, lambda: try_statement(writer, statement), open_session(), concurrent_statement
    )


def test_aborted_attempt_sends_no_notification(try_with_conflict, open_session, schema_name):
    listener = open_session()
    listener.execute(f"LISTEN {schema_name}")
    statement = f"{PAUSED_INCREMENT}, pg_notify('{schema_name}', value::text)"
    assert try_with_conflict(statement) == [(3, True, "")]
    assert [message.payload for message in listener.notifies(timeout=60, stop_after=1)] == ["3"]


@pytest.mark.parametrize("initial_count", [0, 2])
@pytest.mark.parametrize(
    "template", ["{}", "DO $$ DECLARE result record; BEGIN {} INTO result; END $$"]
)
def test_retry_changes_a_session_lock_once(writer, try_with_conflict, template, initial_count):
    arguments = f"(1, {writer.info.backend_pid})"
    for _ in range(initial_count):
        writer.execute(f"SELECT pg_advisory_lock{arguments}")
    for function in ("pg_advisory_lock", "pg_try_advisory_lock", "pg_advisory_unlock"):
        try_with_conflict(template.format(f"{PAUSED_INCREMENT}, {function}{arguments}"))
    assert fetch_value(writer, "SHOW nyala.conflict_count") == "3"
    unlock = f"SELECT count(*) FROM generate_series(1, 9) WHERE pg_advisory_unlock{arguments}"
    assert fetch_value(writer, unlock) == initial_count + 1


@pytest.mark.parametrize(
    "write", ["INSERT INTO t VALUES (2, 0)", "UPDATE t SET value = value - 1 WHERE id = 1"]
)
def test_handler_catches_a_violation_that_a_concurrent_write_causes(
    writer, try_with_conflict, write
):
    writer.execute(
        f"""
        CREATE FUNCTION try_write() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            {write};
            RETURN {PAUSE};
        EXCEPTION WHEN unique_violation OR check_violation THEN RETURN false;
        END $$
        """
    )
    assert try_with_conflict("SELECT try_write()", write) == [(False,)]


@pytest.mark.parametrize("query", [PAUSED_INCREMENT, "SELECT * FROM increment_row()"])
def test_copy_of_a_write_is_retried(writer, open_session, query):
    writer.execute(
        "CREATE FUNCTION increment_row(OUT smallint, OUT bool) LANGUAGE sql"
        f" AS $$ {PAUSED_INCREMENT} $$"
    )

    def copy_rows():
        with writer.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
            return list(copy.rows())

    assert run_with_pause(writer, copy_rows, open_session(), INCREMENT) == [("3", "t")]
    assert fetch_rows(writer, "TABLE t") == [(1, 3)]


@pytest.mark.parametrize("duration", [1.5, 21])
@pytest.mark.slow
def test_hot_row_does_not_starve_a_slow_statement(writer, open_session, duration):
    other_session = open_session()
    other_session.execute("SET nyala.commit_timeout = '90s'")
    increment_count = 0
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(
            try_statement, writer, f"{INCREMENT} RETURNING id, pg_sleep({duration})"
        )
        while not result.done():
            increment_count += other_session.execute(INCREMENT).rowcount
            time.sleep(0.05)
    assert result.result() == [(1, "")]
    assert fetch_rows(writer, "TABLE t") == [(1, increment_count + 2)]


def test_reservation_excludes_a_writer_that_was_idle(writer, open_session):
    other_session = open_session()
    writer.execute("""
        CREATE FUNCTION report_attempt() RETURNS void LANGUAGE plpgsql
        AS $$BEGIN RAISE NOTICE 'attempt'; PERFORM pg_sleep(3); PERFORM FROM t; END$$""")
    notices = []
    writer.add_notice_handler(notices.append)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(try_statement, writer, f"{INCREMENT} RETURNING id, report_attempt()")
        wait_until(lambda: notices or result.done())
        other_session.execute(INCREMENT)
        wait_until(lambda: len(notices) > 1 or result.done())
        other_session.execute(INCREMENT)
    assert result.result() == [(1, "")]
    assert len(notices) <= 2
    assert fetch_rows(writer, "TABLE t") == [(1, 4)]


def read_pipeline_statuses(connection):
    """Sends Sync, and returns the status of each result that precedes its reply."""

    def has_result():
        connection.consume_input()
        return not connection.is_busy()

    connection.pipeline_sync()
    statuses = []
    while "PIPELINE_SYNC" not in statuses:
        wait_until(has_result)
        if (result := connection.get_result()) is not None:
            statuses.append(psycopg.pq.ExecStatus(result.status).name)
    connection.exit_pipeline_mode()
    return statuses[:-1]


def test_statement_before_close_and_sync_is_retried(writer, open_session):
    connection = writer.pgconn
    connection.prepare(b"increment", PAUSED_INCREMENT.encode())

    def execute_and_close():
        connection.enter_pipeline_mode()
        connection.send_query_prepared(b"increment", None)
        connection.send_close_portal(b"")
        connection.send_close_prepared(b"increment")
        return read_pipeline_statuses(connection)

    statuses = run_with_pause(writer, execute_and_close, open_session(), INCREMENT)
    assert statuses == ["TUPLES_OK", "COMMAND_OK", "COMMAND_OK"]
    assert fetch_rows(writer, "TABLE t") == [(1, 3)]
    assert try_statement(writer, "EXECUTE increment") == "26000"


def test_statement_before_close_and_another_statement_does_not_commit(writer):
    connection = writer.pgconn
    connection.enter_pipeline_mode()
    connection.send_query_params(INCREMENT.encode(), None)
    connection.send_close_portal(b"")
    connection.send_query_params(INCREMENT.encode(), None)
    connection.send_query_prepared(b"missing", None)
    assert read_pipeline_statuses(connection) == ["COMMAND_OK"] * 3 + ["FATAL_ERROR"]
    assert fetch_rows(writer, "TABLE t") == [(1, 1)]


def test_commit_error_of_a_batch_belongs_to_its_last_statement(writer):
    upsert = b"INSERT INTO t VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET value = t.value + 32767"
    writer.execute("ALTER TABLE t DROP CONSTRAINT t_value_check")
    connection = writer.pgconn
    connection.enter_pipeline_mode()
    for key in (b"2", b"1"):
        connection.send_query_params(upsert, [key])
    assert read_pipeline_statuses(connection) == ["COMMAND_OK", "FATAL_ERROR"]
    assert fetch_rows(writer, "TABLE t") == [(1, 1)]


def test_idle_time_in_a_pipeline_is_not_statement_time(writer):
    writer.execute("SET statement_timeout = '5s'")
    with writer.pipeline():
        writer.execute("INSERT INTO t VALUES (%s)", [2])
        time.sleep(6)
        writer.execute("RESET statement_timeout")
    assert fetch_value(writer, "SELECT count(*) FROM t") == 2


def test_holdable_cursor_can_call_a_volatile_function(writer, open_session):
    writer.execute(
        f"CREATE FUNCTION increment_row() RETURNS int LANGUAGE sql AS '{INCREMENT} RETURNING value'"
    )
    pid = writer.info.backend_pid
    with ThreadPoolExecutor(1) as pool:
        declaration = pool.submit(
            writer.execute, "DECLARE c CURSOR WITH HOLD FOR SELECT increment_row()"
        )
        try:
            declaration.result(timeout=60)
        except TimeoutError:
            open_session().execute(f"SELECT pg_terminate_backend({pid})")
            raise
    assert fetch_rows(writer, "FETCH ALL FROM c") == [(2,)]
    assert fetch_rows(open_session(), "TABLE t") == [(1, 2)]


def test_commit_closes_cursors_before_on_commit_actions(writer):
    writer.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 1")
    for action in ("DROP", "DELETE ROWS"):
        writer.execute(
            f"""
            CREATE OR REPLACE FUNCTION process_batch() RETURNS int LANGUAGE plpgsql AS $$
            DECLARE batch_cursor CURSOR FOR SELECT id FROM batch; next_id int;
            BEGIN
                CREATE TEMPORARY TABLE batch (id int) ON COMMIT {action};
                INSERT INTO batch VALUES (7), (8);
                OPEN batch_cursor;
                FETCH batch_cursor INTO next_id;
                {INCREMENT};
                RETURN next_id;
            END $$
            """
        )
        assert fetch_value(writer, "SELECT process_batch()") == 7
    assert fetch_rows(writer, "TABLE t") == [(1, 3)]
    assert fetch_rows(writer, "FETCH held") == [(1,)]


def test_execute_returns_a_value_that_is_stored_out_of_line(session):
    body = os.urandom(5000).hex()
    session.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    session.execute("CREATE TEMPORARY TABLE staging (id int, body text)")
    session.execute("INSERT INTO staging VALUES (1, %s)", [body])
    session.execute("PREPARE load_rows AS INSERT INTO documents TABLE staging RETURNING body")
    assert fetch_value(session, "EXECUTE load_rows") == body

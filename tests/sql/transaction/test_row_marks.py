"""A write that shows a row's earlier value keeps that row's uncommitted writers from committing."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement

CREATE_TABLE = "CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 2)"
RESET_TABLE = "DELETE FROM t; INSERT INTO t VALUES (1, 0), (2, 0)"
INCREMENT = "UPDATE t SET value = value + 1 WHERE id = 1"
UPSERT = "INSERT INTO t VALUES ({}, 1) ON CONFLICT (id) DO UPDATE SET value = t.value + 1"
QUERY = "SELECT count(*) FROM t"
ROLLED_BACK_WRITE = f"BEGIN; {INCREMENT} RETURNING value; ROLLBACK"
DO_BLOCK = f"DO $$DECLARE number int; BEGIN {INCREMENT} RETURNING value INTO number; {{}} END$$"
EARLIER_WRITES = [
    INCREMENT,
    f"{INCREMENT}; {QUERY}",
    f"{UPSERT.format(1)}; {QUERY}",
    f"INSERT INTO t VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET value = excluded.value; {QUERY}",
    "DELETE FROM t WHERE id = 1",
    f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {INCREMENT}",
]


@pytest.fixture
def sessions(session, open_session):
    session.execute(f"{CREATE_TABLE}; {RESET_TABLE}")
    return session, open_session()


def run_schedule(sessions, earlier_write, later_write):
    """Returns the outcomes of `later_write`, which is rolled back, and of the earlier commit."""
    session, other_session = sessions
    session.execute(RESET_TABLE)
    session.execute(f"BEGIN; {earlier_write}")
    outcome = try_statement(other_session, later_write)
    other_session.execute("ROLLBACK")
    return outcome, try_statement(session, "COMMIT")


@pytest.mark.parametrize(
    ("later_write", "expected"),
    [
        (ROLLED_BACK_WRITE, "BEGIN"),
        (f"BEGIN; {INCREMENT} AND value = 0", "BEGIN"),
        (f"BEGIN ISOLATION LEVEL REPEATABLE READ; {INCREMENT} RETURNING value", "BEGIN"),
        (f"BEGIN; {UPSERT.format(1)}; SELECT value FROM t WHERE id = 1", "BEGIN"),
        ("BEGIN; DELETE FROM t RETURNING value", "BEGIN"),
        ("BEGIN; UPDATE t SET value = 10 / value WHERE id = 1", "22012"),
        ("BEGIN; UPDATE t SET value = 10 / (value - 1) WHERE id = 1", "BEGIN"),
        ("BEGIN; UPDATE t SET value = value - 2147483647 - 2 WHERE id = 1", "22003"),
        ("UPDATE t SET value = 10 / value WHERE id = 1", "22012"),
        ("UPDATE t SET value = 10 / value WHERE id = 1 RETURNING value", "22012"),
        (DO_BLOCK.format("RAISE '%', number;"), "P0001"),
        (DO_BLOCK.format("RAISE '%', number; EXCEPTION WHEN raise_exception THEN"), "DO"),
        (DO_BLOCK.format("RAISE NOTICE '%', number; ROLLBACK;"), "DO"),
    ],
)
def test_an_earlier_write_cannot_commit(sessions, later_write, expected):
    for write in EARLIER_WRITES:
        assert run_schedule(sessions, write, later_write) == (expected, "40001"), write


def test_the_existence_of_a_row_counts(sessions):
    deletion, insertion = "DELETE FROM t WHERE id = 1", "INSERT INTO t VALUES (3, 0)"
    for earlier_write, later_write, expected in [
        (deletion, f"BEGIN; {INCREMENT}", "BEGIN"),
        (deletion, f"BEGIN; {deletion}", "BEGIN"),
        (deletion, "INSERT INTO t VALUES (1)", "23505"),
        (f"{UPSERT.format(3)}; {QUERY}", f"BEGIN; {insertion}", "BEGIN"),
        (insertion, f"BEGIN; {insertion} ON CONFLICT DO NOTHING", "BEGIN"),
    ]:
        assert run_schedule(sessions, earlier_write, later_write) == (expected, "40001")


@pytest.mark.parametrize(
    "deletion",
    [
        "DELETE FROM t WHERE id = 1",
        "DELETE FROM t WHERE value = 0 RETURNING value",
        "UPDATE t SET id = 5 WHERE id = 1",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 5",
        "MERGE INTO t USING (VALUES (1)) source (id) ON t.id = source.id WHEN MATCHED THEN DELETE",
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; DELETE FROM t WHERE id = 1",
    ],
)
def test_a_blind_update_of_a_new_table_rejects_an_earlier_deletion(sessions, deletion):
    assert run_schedule(sessions, deletion, f"BEGIN; {INCREMENT}") == ("BEGIN", "40001")


def test_independent_writes_do_not_conflict(sessions):
    for earlier_write, later_write in [
        (INCREMENT, f"BEGIN; {INCREMENT}; COMMIT"),
        (UPSERT.format(1), f"BEGIN; {INCREMENT}"),
        (INCREMENT, "BEGIN; INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"),
        (UPSERT.format(1), f"BEGIN; {UPSERT.format(1)}; COMMIT"),
        (f"{UPSERT.format(2)}; {QUERY}", ROLLED_BACK_WRITE),
        (f"{QUERY}; {UPSERT.format(1)}", ROLLED_BACK_WRITE),
        (f"{UPSERT.format(1)}; {QUERY}; {INCREMENT} RETURNING value; TABLE t", "SELECT"),
        (f"SAVEPOINT s; {INCREMENT}; ROLLBACK TO s; {UPSERT.format(2)}", ROLLED_BACK_WRITE),
    ]:
        assert run_schedule(sessions, earlier_write, later_write)[1] == "COMMIT", earlier_write


def test_an_earlier_mark_does_not_conflict(sessions):
    for _ in range(20):
        sessions[1].execute(ROLLED_BACK_WRITE)
        assert try_statement(sessions[0], f"BEGIN; {UPSERT.format(1)}; {QUERY}; COMMIT") == "BEGIN"


def test_large_statements_conflict(sessions):
    load = "INSERT INTO t SELECT generate_series({}, {}), 1"
    large_upsert = load.format(1, 400_000) + " ON CONFLICT (id) DO UPDATE SET value = 1"
    for earlier_write, later_write in [
        (f"{large_upsert}; {QUERY}", "BEGIN; INSERT INTO t VALUES (300000)"),
        (f"{UPSERT.format(500)}; {QUERY}", f"BEGIN; {load.format(3, 16_000)}"),
        ("INSERT INTO t VALUES (500)", f"BEGIN; {load.format(3, 16_000)}"),
        ("INSERT INTO t VALUES (90000)", f"BEGIN; {load.format(3, 90_000)}"),
    ]:
        assert run_schedule(sessions, earlier_write, later_write) == ("BEGIN", "40001")


def test_an_error_is_not_reported_for_a_value_that_was_replaced_meanwhile(sessions):
    session, other_session = sessions
    statement = DO_BLOCK.format(f"PERFORM {PAUSE}; ASSERT number = 2;")
    outcome = run_with_pause(
        session, lambda: try_statement(session, statement), other_session, INCREMENT
    )
    assert outcome == "DO"


def test_marks_apply_across_gateways_and_restarts(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    first, second = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    first.execute(f"{CREATE_TABLE}; {RESET_TABLE}")
    for key, expected in [(1, "40001"), (2, "COMMIT")]:
        first.execute(f"BEGIN; {UPSERT.format(key)}; {QUERY}")
        second.execute(ROLLED_BACK_WRITE)
        for name in cluster.list_node_names("tserver"):
            cluster.restart_nodes(name)
        assert try_statement(first, "COMMIT") == expected


def test_retries_through_two_gateways_make_progress(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    session = cluster.open_connection()
    session.execute(f"{CREATE_TABLE}; {RESET_TABLE}")

    def increment_row(index):
        for _ in range(30):
            with cluster.open_connection(f"gateway-{index % 2}") as connection:
                connection.execute("BEGIN")
                rows = try_statement(connection, f"{INCREMENT} RETURNING value")
                # Above the initial priority of a mark.
                time.sleep(0.4)
                if try_statement(connection, "COMMIT") == "COMMIT":
                    return rows[0][0]
        return None

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(increment_row, range(4))) == {1, 2, 3, 4}


def test_a_write_that_is_rolled_back_waits_or_conflicts(sessions):
    session, other_session = sessions
    increment = "UPDATE t SET value = value + 1 WHERE id = 1 RETURNING value"
    session.execute(f"BEGIN; {increment}; SELECT count(*) FROM t")
    # The first transaction has missed this row, so it had the lock first.
    other_session.execute("INSERT INTO t VALUES (3)")
    other_session.execute("BEGIN")
    result = try_statement(other_session, increment)
    outcome = try_statement(session, "COMMIT")
    other_session.execute("ROLLBACK")
    assert (result, outcome) == ([(1,)], "40001")


def test_a_truncation_keeps_the_conflict_with_a_rolled_back_write(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    session, other_session = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    session.execute("BEGIN; INSERT INTO t VALUES (1)")
    other_session.execute("BEGIN; INSERT INTO t VALUES (1); ROLLBACK")
    other_session.execute("TRUNCATE t")
    assert try_statement(session, "COMMIT") == "40001"


def test_evicted_marks_conflict_and_one_oversized_block_commits(session, open_session):
    session.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 1)")
    other_session = open_session()
    session.execute("BEGIN; INSERT INTO t VALUES (1)")
    other_session.execute("BEGIN; INSERT INTO t SELECT generate_series(1, 1100000); ROLLBACK")
    assert try_statement(session, "COMMIT") == "40001"

    def load_rows(connection, first_key):
        load = f"INSERT INTO t SELECT generate_series({first_key}, 2400000, 2)"
        return try_statement(connection, f"BEGIN; {load}; COMMIT")

    with ThreadPoolExecutor(2) as pool:
        outcomes = set(pool.map(load_rows, [session, other_session], [1, 2]))
    assert outcomes - {"40001"} == {"BEGIN"}


def test_the_marks_of_a_load_leave_memory_for_writes(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablets = 24)")
    # At 8 bytes each, the marks of all these keys exceed the server's limit on pinned memory.
    session.execute("BEGIN; INSERT INTO t SELECT generate_series(1, 16000000); ROLLBACK")
    # The server rejects writes only after a lasting excess.
    for key in range(60):
        assert try_statement(session, f"INSERT INTO t VALUES ({key})") == "INSERT 0 1"
        time.sleep(0.1)


def test_the_earlier_of_two_inserts_gets_a_duplicate_key_error(sessions):
    for session in sessions:
        session.execute("BEGIN; INSERT INTO t VALUES (3)")
    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(try_statement, sessions[0], "COMMIT")
        # The earlier block's commit meets the mark meanwhile.
        time.sleep(0.1)
        sessions[1].execute("COMMIT")
        assert outcome.result() == "23505"


@pytest.mark.parametrize(
    ("first_write", "marking_statement"),
    [
        (UPSERT.format(1), "SELECT value FROM t WHERE id = 1"),
        (UPSERT.format(1), f"{INCREMENT}; SELECT value FROM t WHERE id = 1"),
        (UPSERT.format("{own}"), "UPDATE t SET value = 0 WHERE id = {other} RETURNING id"),
        (
            f"{UPSERT.format('{own}')}; {QUERY}",
            "INSERT INTO t VALUES ({other}) ON CONFLICT DO NOTHING",
        ),
        ("DELETE FROM t WHERE id = {own}", "UPDATE t SET value = 0 WHERE id = {other}"),
    ],
)
@pytest.mark.parametrize("reconnects", [False, True])
def test_alternating_retries_do_not_livelock(
    sessions, open_session, first_write, marking_statement, reconnects
):
    """Each block marks a row and commits between the first two statements of the other."""
    connections = list(sessions)

    def run_step(index, statement):
        return try_statement(connections[index], statement.format(own=1 + index, other=2 - index))

    def begin_block(index):
        if reconnects:
            connections[index] = open_session()
        assert run_step(index, f"BEGIN; {first_write}") == "BEGIN"
        # Above the idle time after which a session without a conflict probes its writes.
        time.sleep(0.15 if reconnects else 0)

    begin_block(0)
    open_session().execute("BEGIN; UPDATE t SET value = 0 RETURNING id; ROLLBACK")
    begin_block(1)
    assert run_step(0, f"{marking_statement}; COMMIT") == "40001"
    run_step(0, "ROLLBACK")
    begin_block(0)
    assert run_step(1, f"SELECT 1; {marking_statement}; COMMIT") == [(1,)]


@pytest.mark.parametrize("write", [UPSERT.format(1), INCREMENT])
def test_a_query_by_key_shows_the_commit_that_it_waited_for(sessions, open_session, write):
    session, other_session = sessions
    rejected_session = open_session()
    rejected_session.execute(f"BEGIN; {INCREMENT}")
    other_session.execute(f"BEGIN; {INCREMENT} RETURNING value")
    session.execute(f"BEGIN; {write}")
    # The rejection gives the mark of other_session priority for twice this time.
    time.sleep(3)
    assert try_statement(rejected_session, "COMMIT") == "40001"
    with ThreadPoolExecutor(1) as pool:
        rows = pool.submit(try_statement, session, "SELECT value FROM t WHERE id = 1")
        time.sleep(0.1)
        other_session.execute("COMMIT")
        assert rows.result() == [(2,)]
    assert try_statement(session, "COMMIT") == "COMMIT"


def test_timeout_of_marks_reports_no_effect(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute(f"{CREATE_TABLE}; {RESET_TABLE}")
    session.execute("SET nyala.commit_timeout = '3s'; BEGIN")
    cluster.pause_nodes("tserver-0")
    with pytest.raises(psycopg.Error) as raised:
        session.execute(f"{INCREMENT} RETURNING value")
    cluster.resume_nodes("tserver-0")
    assert raised.value.sqlstate == "58000"
    assert "entirely or not at all" not in str(raised.value)

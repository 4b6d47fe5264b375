"""Conflicts of writes that a savepoint rolled back, and errors that stem from conflicts."""

import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement
from sql.write_comparison import fetch_rows

RESET_TABLES = "DELETE FROM t; DELETE FROM log; INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)"
INCREMENT = "UPDATE t SET value = value + 1 WHERE id = 1"
INSERTION = "INSERT INTO t VALUES (3, 0, 0)"
READ_LOG = "SELECT count(*) FROM log"
WRITE_LOG = "INSERT INTO log VALUES (1)"
ASSERT_EMPTY_LOG = "DO 'BEGIN PERFORM assert_empty_log(); END'"


@pytest.fixture
def other_session(session, open_session):
    session.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, value int, other int) WITH (tablets = 2);
        CREATE TABLE log (id int PRIMARY KEY, note text) WITH (tablets = 2);
        CREATE FUNCTION assert_empty_log() RETURNS int LANGUAGE plpgsql
        AS 'BEGIN ASSERT ({READ_LOG}) = 0; RETURN 7; END';
        {RESET_TABLES}""")
    return open_session()


def roll_back(statements):
    return f"SAVEPOINT s; {statements}; ROLLBACK TO s"


def run_interleaved(session, other_session, first, concurrent, last):
    session.execute(RESET_TABLES)
    session.execute(f"BEGIN; {first}")
    other_session.execute(concurrent)
    outcome = try_statement(session, last)
    if last != "COMMIT":
        session.execute("ROLLBACK")
    return outcome


@pytest.mark.parametrize("write", [INCREMENT, "DELETE FROM t WHERE id = 1", INSERTION])
def test_a_rolled_back_write_conflicts_with_a_lock(session, other_session, write):
    for concurrent in [
        f"BEGIN; {roll_back(write)}; {WRITE_LOG}; COMMIT",
        f"BEGIN ISOLATION LEVEL REPEATABLE READ; {roll_back(write)}; COMMIT",
        f"BEGIN; {roll_back(write)}; COMMENT ON TABLE log IS 'DDL'; COMMIT",
        f"DO $$BEGIN {write}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END$$",
    ]:
        # A blind increment shows only that its row exists.
        is_blind = write == INCREMENT and "REPEATABLE READ" not in concurrent
        for first, expected in [
            (f"{write}; {READ_LOG}", "40001"),
            (write, "COMMIT" if is_blind else "40001"),
            (f"UPDATE t SET value = 1 WHERE id = 2; {READ_LOG}", "COMMIT"),
        ]:
            outcome = run_interleaved(session, other_session, first, concurrent, "COMMIT")
            assert outcome == expected, (first, concurrent)


def test_a_spilled_rolled_back_write_conflicts(session, other_session):
    load = "INSERT INTO log SELECT n, repeat('x', 1000000) FROM generate_series(1, 80) n"
    first = f"INSERT INTO log VALUES (80); {READ_LOG}"
    concurrent = f"BEGIN; {roll_back(load)}; COMMIT"
    assert run_interleaved(session, other_session, first, concurrent, "COMMIT") == "40001"


def test_a_rolled_back_write_does_not_fail_its_own_commit(session, other_session):
    undone = roll_back(f"{INCREMENT} RETURNING value; {INSERTION}; {READ_LOG}")
    for first, concurrent in [
        (f"{INCREMENT}; {READ_LOG}; {undone}; {INSERTION}; {READ_LOG}", WRITE_LOG),
        (f"{undone}; {undone}; TRUNCATE t", "SELECT"),
        (f"{undone}; ALTER TABLE t ADD extra int", "SELECT"),
        (f"{undone}; ALTER TABLE t DROP extra", "SELECT"),
        (roll_back(INCREMENT), "TRUNCATE t"),
        (roll_back("INSERT INTO t SELECT 5, count(*) FROM t"), "TRUNCATE t"),
        (undone, f"{INCREMENT}; {INSERTION}"),
        (undone, "DELETE FROM t"),
        (f"{undone}; SET LOCAL nyala.max_transaction_rows = 1; {WRITE_LOG}", "SELECT"),
        (
            f"SET LOCAL nyala.max_transaction_rows = 2; {roll_back('DELETE FROM t')}; {INSERTION}",
            "SELECT",
        ),
        (f"{undone}; {WRITE_LOG}", "DROP TABLE t"),
    ]:
        outcome = run_interleaved(session, other_session, first, concurrent, "COMMIT")
        assert outcome == "COMMIT", first


def test_a_rolled_back_lock_does_not_cover_earlier_reads(session, other_session):
    first = f"SAVEPOINT s; {INSERTION}; {READ_LOG}"
    last = f"{INCREMENT} RETURNING value; ROLLBACK TO s; COMMIT"
    assert run_interleaved(session, other_session, first, INCREMENT, last) == [(2,)]


def test_a_truncation_does_not_hide_a_rolled_back_conflict(session, other_session):
    session.execute(f"BEGIN; SAVEPOINT s; {INCREMENT}; {READ_LOG}")
    other_session.execute(f"{INCREMENT}; {WRITE_LOG}")
    session.execute(f"{READ_LOG}; ROLLBACK TO s")
    other_session.execute("TRUNCATE t")
    assert try_statement(session, "COMMIT") == "40001"


def test_a_later_lock_does_not_hide_a_rolled_back_conflict(session, other_session):
    session.execute(f"BEGIN; SAVEPOINT s; {INSERTION}; {READ_LOG}")
    other_session.execute(f"BEGIN; {roll_back(INSERTION)}; {WRITE_LOG}; COMMIT")
    session.execute(f"{READ_LOG}; ROLLBACK TO s")
    other_session.execute(f"BEGIN; {roll_back(INSERTION)}; COMMIT")
    assert try_statement(session, "COMMIT") == "40001"


STALE_READS = [
    (f"{INCREMENT}; {READ_LOG}", INCREMENT),
    (f"{INCREMENT} RETURNING value", INCREMENT),
    (f"{INCREMENT}; SELECT value FROM t WHERE id = 1", INCREMENT),
    (f"{INCREMENT} AND value = 0", INCREMENT),
    (INCREMENT, "DELETE FROM t"),
    (f"{INSERTION} ON CONFLICT DO NOTHING", INSERTION),
]


@pytest.mark.parametrize(("first", "write"), STALE_READS)
def test_an_error_of_a_conflict_in_a_block_is_40001(session, other_session, first, write):
    for prefix, last in [
        ("", ASSERT_EMPTY_LOG),
        ("", "SELECT assert_empty_log()"),
        ("SAVEPOINT s;", "INSERT INTO t VALUES (assert_empty_log())"),
        (
            "CREATE TABLE added (id int PRIMARY KEY); INSERT INTO added VALUES (1);",
            ASSERT_EMPTY_LOG,
        ),
    ]:
        for concurrent, expected in [(f"{write}; {WRITE_LOG}", "40001"), (WRITE_LOG, "P0004")]:
            outcome = run_interleaved(session, other_session, prefix + first, concurrent, last)
            assert outcome == expected, (prefix, last, concurrent)


def test_an_error_stays_if_the_commit_would_succeed(session, other_session):
    for first in [
        INCREMENT,
        f"{INCREMENT} AND value < 5; {INCREMENT} AND value < 0",
        f"{INCREMENT}; SELECT other FROM t WHERE id = 1",
        "UPDATE t SET other = other + 1 WHERE id = 1 RETURNING other;" * 2,
        f"{INSERTION}; DELETE FROM t WHERE id = 3; UPDATE t SET id = id WHERE id = 1",
        "INSERT INTO t VALUES (1) ON CONFLICT (id) DO UPDATE SET value = 1 WHERE t.other < 0",
    ]:
        concurrent = f"{INCREMENT}; {WRITE_LOG}"
        outcome = run_interleaved(session, other_session, first, concurrent, ASSERT_EMPTY_LOG)
        assert outcome == "P0004", first


@pytest.mark.parametrize(("first", "write"), STALE_READS)
def test_reads_that_disagreed_under_a_rolled_back_lock_conflict(
    session, other_session, first, write
):
    for concurrent, expected in [(f"{write}; {WRITE_LOG}", "40001"), (WRITE_LOG, "COMMIT")]:
        for read in (READ_LOG, roll_back(f"INSERT INTO log VALUES (5); {READ_LOG}")):
            session.execute(RESET_TABLES)
            session.execute(f"BEGIN; SAVEPOINT first; {first}")
            other_session.execute(concurrent)
            session.execute(f"{read}; ROLLBACK TO first")
            assert try_statement(session, "COMMIT") == expected, (concurrent, read)


@pytest.mark.parametrize("condition", ["assert_failure", "division_by_zero"])
@pytest.mark.parametrize(("suffix", "expected"), [("", "DO"), ("; SELECT", "40001")])
def test_no_handler_commits_after_a_conflict(session, other_session, condition, suffix, expected):
    statement = f"""DO $$DECLARE number int; BEGIN
                        {INCREMENT} RETURNING value INTO number; PERFORM {PAUSE};
                        ASSERT number = ({READ_LOG}) + 1;
                    EXCEPTION WHEN {condition} THEN INSERT INTO log VALUES (9); END$${suffix}"""
    concurrent = f"{INCREMENT}; {WRITE_LOG}"
    outcome = run_with_pause(
        session, lambda: try_statement(session, statement), other_session, concurrent
    )
    assert outcome == expected
    assert fetch_rows(session, "SELECT id FROM log") == [(1,)]


def test_an_error_of_a_conflict_is_40001_after_many_errors(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 1)")
    session.execute("INSERT INTO t VALUES (1, 0), (2, 0)")
    session.execute("BEGIN; UPDATE t SET value = 1; INSERT INTO t SELECT generate_series(9, 9999)")
    statement = "DO 'BEGIN ASSERT (SELECT count(*) FROM t WHERE id < 9) = {}; END'"
    session.execute("SAVEPOINT s")
    for _ in range(10):
        try_statement(session, statement.format(0))
        session.execute("ROLLBACK TO s")
    other_session.execute("UPDATE t SET value = 2; INSERT INTO t VALUES (3)")
    assert try_statement(session, statement.format(2)) == "40001"

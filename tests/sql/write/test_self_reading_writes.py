"""A write that reads its own table loses no update that commits while it runs."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement
from sql.write_comparison import fetch_rows

REPLACEMENT = "ON CONFLICT (id) DO UPDATE SET value = excluded.value"
INCREMENTS = [
    "UPDATE t SET value = u.value + 1 FROM (SELECT * FROM t WHERE {}) u WHERE u.id = t.id",
    "UPDATE t SET value = (SELECT value FROM t WHERE {}) + 1 WHERE id = 1",
    "WITH u AS (SELECT * FROM t WHERE {}) UPDATE t SET value = u.value + 1 FROM u RETURNING 1",
    "UPDATE t SET value = read_value(true) + 1 WHERE id = 1",
    f"INSERT INTO t SELECT id, value + 1 FROM t WHERE {{}} {REPLACEMENT}",
    f"INSERT INTO t VALUES (1, read_value(true) + 1) {REPLACEMENT}",
]
PAUSE_AT_ROW = f"CASE WHEN id > 0 THEN {PAUSE} END"


@pytest.fixture
def other_session(session, open_session):
    session.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, value int, other int); INSERT INTO t VALUES (1, 0, 0);
        CREATE FUNCTION read_value(pauses bool) RETURNS int STABLE LANGUAGE plpgsql AS $$
        DECLARE result int = (SELECT value FROM t WHERE id = 1);
        BEGIN IF pauses THEN PERFORM {PAUSE}; END IF; RETURN result; END$$""")
    return open_session()


def run_paused(session, other_session, statement, concurrent_statement):
    return run_with_pause(
        session, lambda: try_statement(session, statement), other_session, concurrent_statement
    )


@pytest.mark.parametrize("increment", INCREMENTS)
def test_an_update_during_the_statement_is_kept(session, other_session, increment):
    statement = increment.format(PAUSE_AT_ROW)
    run_paused(session, other_session, statement, "UPDATE t SET value = 50")
    assert fetch_rows(session, "TABLE t") == [(1, 51, 0)]
    session.execute("BEGIN")
    outcome = run_paused(session, other_session, f"{statement}; COMMIT", "UPDATE t SET value = 70")
    assert outcome == "40001"
    session.execute("ROLLBACK; BEGIN")
    run_paused(session, other_session, statement, "UPDATE t SET other = 1")
    session.execute("COMMIT")
    assert fetch_rows(session, "TABLE t") == [(1, 71, 1)]


@pytest.mark.parametrize("command", ["UPDATE t SET value = 7", "DELETE FROM t"])
def test_a_subquery_that_only_selects_rows_causes_no_retry(session, other_session, command):
    statement = f"{command} WHERE id IN (SELECT id FROM t WHERE value = 0 AND {PAUSE_AT_ROW})"
    outcome = run_paused(session, other_session, statement, "UPDATE t SET value = 1")
    assert outcome == f"{command.split()[0]} 1"


def test_a_value_of_another_origin_causes_no_conflict(session, other_session):
    statement = (
        f"UPDATE t SET value = (SELECT 7) WHERE id IN (SELECT id FROM t WHERE {PAUSE_AT_ROW})"
    )
    session.execute("BEGIN")
    assert run_paused(session, other_session, statement, "UPDATE t SET value = 1") == "UPDATE 1"
    session.execute("COMMIT")


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE t SET value = u.value + 1 FROM (SELECT * {}) u WHERE u.id = t.id",
        (
            "INSERT INTO t SELECT id, value + 1 {}"
            " ON CONFLICT (id) DO UPDATE SET value = excluded.value"
        ),
    ],
)
def test_an_inlined_function_loses_no_update(session, other_session, statement):
    session.execute("CREATE FUNCTION get_rows() RETURNS SETOF t STABLE LANGUAGE sql AS 'TABLE t'")
    statement = statement.format(f"FROM get_rows() WHERE id = 1 AND {PAUSE_AT_ROW}")
    run_paused(session, other_session, statement, "UPDATE t SET value = 10")
    assert try_statement(session, "SELECT value FROM t WHERE id = 1") == [(11,)]


def test_concurrent_increments_add_up(session, other_session, open_session):
    def run_increments(increment):
        with open_session() as connection:
            for _ in range(20):
                connection.execute(increment.format("id = 1").replace("(true)", "(false)"))

    with ThreadPoolExecutor(len(INCREMENTS)) as pool:
        list(pool.map(run_increments, INCREMENTS))
    assert fetch_rows(session, "SELECT value FROM t") == [(20 * len(INCREMENTS),)]

"""As in PostgreSQL, setval takes effect at once, and no rollback undoes it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_control import wait_until
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import execute_statements, try_statement

NEXTVAL = "SELECT nextval('t_id_seq')"
SETVAL = "SELECT setval('t_id_seq', 50)"
INSERT = "INSERT INTO t DEFAULT VALUES RETURNING id"


@pytest.fixture
def sessions(gateway_pair):
    """One session on each gateway. The second has inserted the value 1, and holds a block."""
    first, second = gateway_pair.owner, gateway_pair.open_session(1)
    first.execute("CREATE TABLE t (id serial PRIMARY KEY) WITH (tablets = 1)")
    assert try_statement(second, INSERT) == [(1,)]
    return first, second


@pytest.mark.parametrize(
    "script",
    [
        f"BEGIN; {SETVAL}; ROLLBACK",
        f"BEGIN; {SETVAL}; {NEXTVAL}; ROLLBACK",
        "BEGIN; SELECT setval('t_id_seq', 50, false); ROLLBACK",
        f"BEGIN; SAVEPOINT s; {SETVAL}; ROLLBACK TO s; COMMIT",
        "SELECT 1 / (setval('t_id_seq', 50) - 50)",
        "DO $$BEGIN PERFORM setval('t_id_seq', 50); RAISE 'x'; EXCEPTION WHEN others THEN END$$",
        f"BEGIN; ALTER TABLE t ADD note text; {SETVAL}; ROLLBACK",
        f"BEGIN; ALTER TABLE t ADD note text; {SETVAL}; {NEXTVAL}; COMMIT",
        f"BEGIN; TRUNCATE t; {SETVAL}; {INSERT}; ROLLBACK",
        f"BEGIN; TRUNCATE t; {SETVAL}; {SETVAL}; {INSERT}; COMMIT",
        f"BEGIN; TRUNCATE t; {SETVAL}; ALTER SEQUENCE t_id_seq RESTART 7; {INSERT}; COMMIT",
        f"BEGIN; {SETVAL}; ALTER SEQUENCE t_id_seq RESTART 7; ROLLBACK",
        f"BEGIN; ALTER SEQUENCE t_id_seq RESTART 7; {SETVAL}; ROLLBACK",
        f"BEGIN; ALTER SEQUENCE t_id_seq INCREMENT 2; {SETVAL}; ROLLBACK",
        f"BEGIN; ALTER SEQUENCE t_id_seq RESTART 7; SAVEPOINT s; {SETVAL}; ROLLBACK TO s; COMMIT",
        f"BEGIN; ALTER SEQUENCE t_id_seq RESTART 7; SAVEPOINT s; {SETVAL}; ROLLBACK",
        "SELECT setval('t_id_seq', 0)",
    ],
)
def test_results_equal_those_of_a_temporary_sequence(gateway_pair, script):
    statements = [script] if script.startswith("DO") else script.split("; ")

    def run_script(kind):
        session = gateway_pair.open_session(0)
        session.execute(f"CREATE {kind} TABLE t (id serial PRIMARY KEY)")
        return [try_statement(session, statement) for statement in [*statements, NEXTVAL]]

    assert run_script("") == run_script("TEMPORARY")


def test_other_gateways_use_the_value_before_and_after_a_rollback(sessions):
    first, second = sessions
    execute_statements(first, "BEGIN", SETVAL)
    assert try_statement(second, NEXTVAL) == [(51,)]
    assert try_statement(first, NEXTVAL) == [(1051,)]
    first.execute("ROLLBACK")
    assert [try_statement(session, NEXTVAL) for session in sessions] == [[(1052,)], [(52,)]]


def test_read_only_transaction_sets_nothing(sessions):
    first, second = sessions
    assert try_statement(first, f"BEGIN READ ONLY; {SETVAL}") == "25006"
    first.execute("ROLLBACK")
    assert try_statement(second, NEXTVAL) == [(2,)]


def test_insert_waits_for_a_truncation_with_setval(gateway_pair, sessions):
    first, second = sessions

    # On a slow machine, the wait can time out before the commit.
    def run_attempt():
        first.execute("INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING")
        execute_statements(first, "BEGIN", "TRUNCATE t", "SELECT setval('t_id_seq', 1, false)")
        outcome = gateway_pair.start_statement(second, INSERT)
        assert not outcome.done()
        first.execute("COMMIT")
        return outcome.result() == [(1,)]

    wait_until(run_attempt)
    assert try_statement(first, "TABLE t") == [(1,)]


def test_concurrent_calls_on_one_sequence_succeed(sessions):
    def repeat_setval(session):
        return [try_statement(session, SETVAL) for _ in range(20)]

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(repeat_setval, sessions)) == [[[(50,)]] * 20] * 2
    assert try_statement(sessions[1], NEXTVAL) == [(51,)]


@pytest.mark.parametrize(
    ("kind", "new_value", "expected_outcome", "expected_values"),
    [
        ("TEMPORARY", "nextval('numbers') + 100", "DO", range(102, 110)),
        ("TEMPORARY", "(SELECT last_value FROM numbers) + 100", "DO", [102]),
        ("", "nextval('numbers') + 100", "40001", [102]),
        ("", "(SELECT n FROM counters)", "DO", [3]),
    ],
)
def test_retry_does_not_add_to_an_aborted_setval(
    session, open_session, kind, new_value, expected_outcome, expected_values
):
    session.execute(f"""
        CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0);
        CREATE {kind} SEQUENCE numbers""")
    update = "UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n"
    statement = f"""DO $$DECLARE number int; BEGIN
        {update} INTO number; PERFORM setval('numbers', {new_value}); PERFORM {PAUSE}; END$$"""
    outcome = run_with_pause(
        session, lambda: try_statement(session, statement), open_session(), update
    )
    assert outcome == expected_outcome
    assert session.execute("SELECT nextval('numbers')").fetchone()[0] in expected_values


def test_values_survive_restarts_and_restores(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    for table, is_called in [("used", True), ("unused", False)]:
        session.execute(f"""CREATE TABLE {table}
            (id int GENERATED ALWAYS AS IDENTITY (START 100) PRIMARY KEY) WITH (tablets = 1)""")
        session.execute(f"BEGIN; SELECT setval('{table}_id_seq', 5, {is_called}); ROLLBACK")
    cluster.stop_nodes("gateway-0", "master-0")
    cluster.start_nodes("master-0", "gateway-0")
    backup_directory = cluster.scratch_directory / "backup"
    cluster.run_command("backup", backup_directory)
    query = "SELECT nextval('used_id_seq'), nextval('unused_id_seq')"
    session = cluster.open_connection()
    assert try_statement(session, query) == [(6, 5)]
    session.execute("DROP TABLE used, unused")
    cluster.run_command("restore", backup_directory, "--tables-only")
    assert try_statement(session, query) == [(6, 5)]
    restored_cluster = create_cluster(masters=1, tservers=1)
    restored_cluster.run_command("restore", backup_directory)
    assert try_statement(restored_cluster.open_connection(), query) == [(6, 5)]

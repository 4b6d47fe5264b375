"""Neither setval nor ALTER SEQUENCE repeats values through a retry, a rollback or a backup."""

import pytest
from cluster_control import wait_until
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import execute_statements, try_statement

SETUP = """
    CREATE TABLE invoices (id int PRIMARY KEY, number bigserial) WITH (tablets = 1);
    INSERT INTO invoices SELECT generate_series(1, 2000)
"""
RESET = "SELECT setval('invoices_number_seq', 1, false)"
REPEATED_COUNT = "SELECT count(*) - count(DISTINCT number) FROM invoices"


@pytest.mark.parametrize(
    "script",
    [
        (
            "ALTER TABLE invoices RENAME TO archive;"
            " CREATE TABLE invoices (LIKE archive INCLUDING ALL)"
        ),
        "TRUNCATE invoices",
    ],
)
def test_no_new_value_is_used_beside_the_old_rows(gateway_pair, script):
    owner, session = gateway_pair.owner, gateway_pair.open_session(1)
    execute_statements(owner, SETUP, "BEGIN", script, RESET)
    assert try_statement(session, "INSERT INTO invoices VALUES (0) RETURNING number") == [(2001,)]
    assert try_statement(owner, "COMMIT") == "40001"


def test_backup_during_a_reload_has_the_old_counter(create_cluster):
    source, target = (create_cluster(masters=1, tservers=1) for _ in range(2))
    session = source.open_connection()
    execute_statements(session, SETUP, "BEGIN", "TRUNCATE invoices", RESET)
    source.run_command("backup", source.scratch_directory / "backup")
    target.run_command("restore", source.scratch_directory / "backup")
    session = target.open_connection()
    session.execute("INSERT INTO invoices VALUES (0)")
    assert try_statement(session, REPEATED_COUNT) == [(0,)]


def test_retried_setval_repeats_no_value(gateway_pair):
    owner, session = gateway_pair.owner, gateway_pair.open_session(1)
    owner.execute(f"{SETUP}; CREATE TABLE counters (id int PRIMARY KEY, n int)")
    owner.execute("INSERT INTO counters VALUES (1, 0)")
    update = "UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n"
    outcome = gateway_pair.start_statement(
        owner,
        f"""DO $$DECLARE count int; BEGIN {update} INTO count;
            PERFORM setval('invoices_number_seq', 9000); PERFORM pg_sleep(1); END$$""",
    )
    execute_statements(session, update, "INSERT INTO invoices VALUES (0)")
    assert outcome.result() == "DO"
    session.execute("INSERT INTO invoices VALUES (-1)")
    assert try_statement(session, REPEATED_COUNT) == [(0,)]


@pytest.mark.parametrize(
    ("options", "expected_outcome"),
    [
        ("INCREMENT -1", "0A000"),
        ("MAXVALUE 2000 CYCLE", [(1,)]),
        ("INCREMENT -1 RESTART 50", [(50,)]),
        ("INCREMENT 2", [(2002,)]),
    ],
)
def test_rolled_back_options_repeat_no_value(session, options, expected_outcome):
    execute_statements(session, SETUP, "BEGIN", f"ALTER SEQUENCE invoices_number_seq {options}")
    outcome = try_statement(session, "SELECT nextval('invoices_number_seq')")
    execute_statements(session, "ROLLBACK", "INSERT INTO invoices VALUES (0)")
    assert try_statement(session, REPEATED_COUNT) == [(0,)]
    assert outcome == expected_outcome


@pytest.mark.parametrize(
    ("kind", "new_value", "expected_outcome", "expected_values"),
    [
        ("TEMPORARY", "nextval('numbers') + 100", "DO", range(102, 110)),
        ("TEMPORARY", "(SELECT last_value FROM numbers) + 100", "DO", [102]),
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


@pytest.mark.parametrize(
    ("statement", "expected_outcome"),
    [
        (f"SELECT setval('t_id_seq', max(id)) FROM t WHERE {PAUSE}", [(5,)]),
        (f"DO $$BEGIN PERFORM setval('t_id_seq', max(id)) FROM t WHERE {PAUSE}; END$$", "DO"),
    ],
)
@pytest.mark.parametrize("is_prepared", [False, True])
def test_setval_is_retried_after_alter_table(
    gateway_pair, statement, expected_outcome, is_prepared
):
    session, observer = gateway_pair.owner, gateway_pair.open_session(0)
    session.execute("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t VALUES (5)")
    session.execute("SET test.lock_id = '1'")
    observer.execute("SELECT pg_advisory_lock(1)")
    is_blocking = "SELECT FROM pg_stat_activity WHERE %s = ANY (pg_blocking_pids(pid))"
    session.prepare_threshold = 0 if is_prepared else None
    outcome = gateway_pair.start_statement(session, statement)
    wait_until(lambda: observer.execute(is_blocking, [observer.info.backend_pid]).fetchall())
    change = gateway_pair.start_statement(gateway_pair.open_session(1), "ALTER TABLE t ADD x int")
    wait_until(lambda: observer.execute(is_blocking, [session.info.backend_pid]).fetchall())
    observer.execute("SELECT pg_advisory_unlock(1)")
    assert (outcome.result(), change.result()) == (expected_outcome, "ALTER TABLE")
    assert try_statement(observer, "SELECT nextval('t_id_seq')") == [(6,)]


def test_setval_of_a_dropped_sequence_is_no_internal_error(gateway_pair):
    session = gateway_pair.owner
    session.execute("CREATE SEQUENCE s")
    [(sequence_id,)] = session.execute("SELECT 's'::regclass::oid")
    session.execute("DROP SEQUENCE s")
    assert try_statement(session, f"SELECT setval({sequence_id}::regclass, 1)") == "42P01"

"""A rollback keeps setval, as in PostgreSQL, unless the cluster has caused the rollback."""

import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import execute_statements, try_statement

NEXTVAL = "SELECT nextval('numbers')"
STATE = "SELECT * FROM pg_get_sequence_data('numbers')"
SETVAL = "SELECT setval('numbers', {})"
ALTERED_SETVAL = f"BEGIN; ALTER SEQUENCE numbers CACHE 1; SAVEPOINT a; {SETVAL}; ROLLBACK TO a"
CAUGHT_ERROR = (
    "BEGIN PERFORM setval('numbers', {}); RAISE division_by_zero;"
    " EXCEPTION WHEN division_by_zero THEN NULL; END"
)


@pytest.mark.parametrize("arguments", ["50", "5000", "1, false", "5000, false"])
@pytest.mark.parametrize(
    "script",
    [
        ["BEGIN", SETVAL, "ROLLBACK", STATE],
        [f"BEGIN; {SETVAL}; ROLLBACK", STATE],
        [f"{SETVAL}; ROLLBACK", STATE],
        [f"{SETVAL}; SELECT 1 / 0", STATE],
        [f"{SETVAL} / 0", STATE],
        [f"{SETVAL}; SELECT repeat('ab', 2000000000)", STATE],
        ["BEGIN", SETVAL, "SELECT (SELECT count(*) FOR UPDATE)", "ROLLBACK", STATE],
        ["BEGIN", SETVAL, "SELECT 1 / 0", "COMMIT"],
        ["BEGIN", SETVAL, "INSERT INTO items VALUES (1)", "COMMIT"],
        [f"{SETVAL}; INSERT INTO items VALUES (1)"],
        ["BEGIN", "TRUNCATE items", SETVAL, "ROLLBACK", "TABLE items"],
        ["BEGIN", SETVAL, f"{NEXTVAL} FROM generate_series(1, 1500)", "ROLLBACK", STATE],
        ["BEGIN", SETVAL.format(9000), NEXTVAL, SETVAL, "ROLLBACK"],
        ["BEGIN; SAVEPOINT a", SETVAL, "ROLLBACK TO a", NEXTVAL, "COMMIT"],
        ["BEGIN; SAVEPOINT a", SETVAL, "RELEASE a; SAVEPOINT b", NEXTVAL, "ROLLBACK"],
        ["BEGIN", SETVAL.format(70), "SAVEPOINT a", SETVAL, "ROLLBACK TO a", "ROLLBACK"],
        ["BEGIN", SETVAL.format(70), NEXTVAL, "SAVEPOINT a", SETVAL, "ROLLBACK TO a", "COMMIT"],
        ["BEGIN", "ALTER SEQUENCE numbers RESTART", SETVAL, "ROLLBACK"],
        ["BEGIN", "ALTER SEQUENCE numbers INCREMENT 2", SETVAL, "ROLLBACK"],
        ["BEGIN", SETVAL, NEXTVAL, "ALTER SEQUENCE numbers RESTART", NEXTVAL, "ROLLBACK"],
        [ALTERED_SETVAL, "ROLLBACK"],
        [ALTERED_SETVAL.format(70), SETVAL, NEXTVAL, "COMMIT"],
        [f"DO $${CAUGHT_ERROR}$$"],
        [f"DO $${CAUGHT_ERROR.replace('division_by_zero', 'serialization_failure')}$$"],
        ["BEGIN", SETVAL, "DO $$BEGIN RAISE feature_not_supported; END$$", "ROLLBACK"],
        ["DO $$BEGIN PERFORM setval('numbers', {}); RAISE serialization_failure; END$$"],
        ["DO $$BEGIN PERFORM setval('numbers', {}); ROLLBACK; END$$"],
    ],
)
def test_rollback_has_the_effect_of_postgres(comparison, script, arguments):
    comparison.create_table("items", "id int PRIMARY KEY", "tablets = 1")
    comparison.connection.execute("CREATE SEQUENCE numbers")
    comparison.reference_connection.execute("CREATE TEMPORARY SEQUENCE numbers")
    comparison.compare_statement(f"INSERT INTO items {NEXTVAL} FROM generate_series(1, 100)")
    for statement in [*script, "SELECT currval('numbers')", NEXTVAL, NEXTVAL]:
        comparison.compare_statement(statement.format(arguments))


@pytest.fixture
def sessions(gateway_pair):
    """One session on each gateway. The second has taken the value 1, and holds a block."""
    first, second = gateway_pair.open_session(0), gateway_pair.open_session(1)
    first.execute("""
        CREATE SEQUENCE numbers;
        CREATE TABLE counters (id int PRIMARY KEY, n int); INSERT INTO counters VALUES (1, 0)""")
    assert try_statement(second, NEXTVAL) == [(1,)]
    return first, second


@pytest.mark.parametrize("script", [f"BEGIN; {SETVAL}; ROLLBACK", f"{SETVAL} / 0"])
def test_other_gateways_discard_their_blocks(sessions, script):
    first, second = sessions
    try_statement(first, script.format(50))
    assert try_statement(second, NEXTVAL) == [(51,)]


@pytest.mark.parametrize("statement", [NEXTVAL, "COMMIT"])
def test_setval_that_a_savepoint_cannot_keep_is_an_error(sessions, statement):
    first, _ = sessions
    first.execute(ALTERED_SETVAL.format("1, false"))
    assert try_statement(first, statement) == "0A000"
    first.execute("ROLLBACK")
    assert try_statement(first, NEXTVAL) >= [(1001,)]


@pytest.mark.parametrize(
    "statement", ["CREATE UNIQUE INDEX ON counters (n)", "SELECT ctid FROM counters"]
)
def test_an_unsupported_statement_does_not_move_the_sequence_backward(sessions, statement):
    first, _ = sessions
    execute_statements(first, "BEGIN", "DELETE FROM counters", SETVAL.format("1, false"))
    assert try_statement(first, statement) == "0A000"
    first.execute("ROLLBACK")
    assert try_statement(first, NEXTVAL) == [(1001,)]


@pytest.mark.parametrize("script", ["{}", "BEGIN; {}; COMMIT"])
@pytest.mark.parametrize("handler", ["NULL", "RAISE division_by_zero"], ids=["ignored", "replaced"])
@pytest.mark.parametrize(
    "statement",
    [
        "CREATE UNIQUE INDEX ON counters (n)",
        "PERFORM ctid FROM counters",
        "PERFORM FROM counters TABLESAMPLE SYSTEM (50)",
    ],
)
def test_a_caught_unsupported_statement_does_not_move_the_sequence_backward(
    sessions, statement, handler, script
):
    first, _ = sessions
    block = f"""DO $$BEGIN
        DELETE FROM counters; PERFORM setval('numbers', 1, false); {statement};
        EXCEPTION WHEN feature_not_supported THEN {handler}; END$$"""
    try_statement(first, script.format(block))
    first.execute("ROLLBACK")
    assert try_statement(first, "TABLE counters") == [(1, 0)]
    assert try_statement(first, NEXTVAL) == [(1001,)]


@pytest.mark.parametrize("script", ["{}", "BEGIN; {}"])
@pytest.mark.parametrize(("value", "next_value"), [(50, 2001), (1500, 2001), (5000, 5001)])
def test_an_unsupported_statement_keeps_a_forward_move(sessions, script, value, next_value):
    first, second = sessions
    assert try_statement(first, NEXTVAL) == [(1001,)]
    statements = f"{SETVAL.format(value)}; SELECT ctid FROM counters"
    assert try_statement(first, script.format(statements)) == "0A000"
    first.execute("ROLLBACK")
    assert try_statement(first, NEXTVAL) == [(next_value,)]
    assert try_statement(second, NEXTVAL) == [(next_value + 1000,)]


def test_setval_survives_a_disconnection(gateway_pair, sessions):
    first, _ = sessions
    execute_statements(first, "BEGIN", SETVAL.format(50))
    first.close()
    assert try_statement(gateway_pair.owner, NEXTVAL) == [(51,)]


def test_later_values_survive_the_loss_of_the_lock(sessions):
    first, second = sessions
    execute_statements(first, "BEGIN", SETVAL.format(5000))
    assert try_statement(first, NEXTVAL) == [(5001,)]
    assert try_statement(second, NEXTVAL) == [(6001,)]
    assert try_statement(first, f"{NEXTVAL} FROM generate_series(1, 1000)") == "40001"
    first.execute("ROLLBACK")
    assert try_statement(first, NEXTVAL) == [(7001,)]


def test_rollback_warns_if_the_lock_was_lost(sessions):
    first, second = sessions
    warnings = []
    first.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    execute_statements(first, "BEGIN", SETVAL.format(50))
    assert try_statement(second, NEXTVAL) == [(1001,)]
    first.execute("ROLLBACK")
    assert warnings == ['the rollback may have undone setval of sequence "numbers"']
    assert try_statement(first, NEXTVAL) == [(2001,)]


@pytest.mark.parametrize("conflict", ["UPDATE counters SET n = 5", "CREATE VIEW other AS SELECT"])
def test_a_conflict_does_not_move_the_sequence_backward(gateway_pair, sessions, conflict):
    first, second = sessions
    deletion = "DELETE FROM counters RETURNING n"
    execute_statements(first, "BEGIN", deletion, SETVAL.format("1, false"))
    second.execute(conflict)
    assert try_statement(first, "COMMIT") == "40001"
    assert try_statement(gateway_pair.owner, NEXTVAL) == [(1001,)]


@pytest.mark.parametrize(
    ("block", "expected_outcome"),
    [("PERFORM setval('numbers', {})", "DO"), (CAUGHT_ERROR, "40001")],
)
def test_a_retry_does_not_apply_setval_twice(sessions, gateway_pair, block, expected_outcome):
    first, _ = sessions
    update = "UPDATE counters SET n = n + 1 WHERE id = 1 RETURNING n"
    increase = block.format("pg_sequence_last_value('numbers') + 100")
    statement = f"DO $$DECLARE m int; BEGIN {update} INTO m; {increase}; PERFORM {PAUSE}; END$$"
    outcome = run_with_pause(
        first, lambda: try_statement(first, statement), gateway_pair.owner, update
    )
    assert outcome == expected_outcome
    assert try_statement(first, NEXTVAL) == [(1101,)]


def test_setval_survives_its_gateway_the_masters_and_a_backup(create_cluster):
    source, target = (create_cluster(masters=1, tservers=1) for _ in range(2))
    session = source.open_connection()
    execute_statements(session, "CREATE SEQUENCE numbers", "BEGIN", SETVAL.format("50, false"))
    source.kill_nodes("gateway-0")
    source.restart_nodes("master-0")
    source.start_nodes("gateway-0")
    source.run_command("backup", source.scratch_directory / "backup")
    target.run_command("restore", source.scratch_directory / "backup")
    for cluster in (source, target):
        assert try_statement(cluster.open_connection(), NEXTVAL) == [(50,)]

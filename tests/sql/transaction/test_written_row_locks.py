"""A transaction commits only if PostgreSQL's locks on its written rows would change nothing."""

import pytest
from cluster_control import wait_until
from faults.placement import get_server_names
from faults.preload import restart_with_clock_offset
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import try_statement
from sql.write_comparison import fetch_rows, fetch_value

RESET_TABLES = """
    DELETE FROM t; DELETE FROM log; DELETE FROM keys;
    INSERT INTO t VALUES (1, 0, 0), (2, 0, 0); INSERT INTO keys VALUES (1)
"""
LOCK_ROW = "UPDATE t SET version = version + 1 WHERE id = 1"
INCREMENT = "UPDATE t SET value = value + 50 WHERE id = 1"
READ_ROW = "SELECT value FROM t WHERE id = 1"
READ_LOG = "SELECT count(*) FROM log"
UPSERT = "INSERT INTO t VALUES ({}, 0, 0) ON CONFLICT (id) DO UPDATE SET "
LOCKING_STATEMENTS = [
    LOCK_ROW,
    "UPDATE t SET id = id WHERE id = 1",
    UPSERT.format(1) + "version = excluded.version",
    UPSERT.format(1) + "id = excluded.id",
    UPSERT.format(1) + "version = 1 WHERE false",
    UPSERT.format(1) + "version = 1 WHERE t.version < 0 RETURNING id",
]


@pytest.fixture
def sessions(session, open_session):
    session.execute(
        f"""
        CREATE TABLE t (id int PRIMARY KEY, value int, version int) WITH (tablets = 2);
        CREATE TABLE log (id int PRIMARY KEY) WITH (tablets = 2);
        CREATE TABLE keys (id int PRIMARY KEY) WITH (tablets = 1);
        CREATE FUNCTION get_value(key int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT value FROM t WHERE id = key); END';
        {RESET_TABLES}
        """
    )
    return session, open_session()


def try_commit(sessions, own_statements, concurrent_statement):
    session, other_session = sessions
    session.execute(RESET_TABLES)
    session.execute(f"BEGIN; {own_statements}")
    other_session.execute(concurrent_statement)
    return try_statement(session, "COMMIT")


def test_writers_of_one_row_do_not_both_commit_after_reading_others(sessions):
    for lock in [
        *LOCKING_STATEMENTS,
        UPSERT.format(9) + "version = 1",
        "UPDATE keys SET id = id WHERE id = 1",
        "INSERT INTO keys VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1 WHERE false",
    ]:
        statements = f"{lock}; {READ_LOG}"
        assert try_commit(sessions, statements, statements) == "40001", lock
        unrelated_write = "UPDATE t SET value = 1 WHERE id = 2; INSERT INTO log VALUES (1)"
        assert try_commit(sessions, f"{statements}; {statements}", unrelated_write) == "COMMIT", (
            lock
        )
        assert fetch_rows(sessions[0], "TABLE keys") == [(1,)]


def test_a_write_that_stems_from_a_read_does_not_overwrite_a_later_one(sessions):
    sessions[0].execute(f"CREATE FUNCTION read_value() RETURNS int STABLE RETURN ({READ_ROW})")
    replacement = "ON CONFLICT (id) DO UPDATE SET value = excluded.value"
    for statement in [
        f"UPDATE t SET value = ({READ_ROW}) + 1 WHERE id = 1",
        f"UPDATE t SET value = ({READ_LOG}) WHERE id = 1",
        f"UPDATE t SET value = coalesce(({READ_ROW}) + 1, value) WHERE id = 1",
        "UPDATE t SET value = u.value + 1 FROM t u WHERE u.id = t.id RETURNING u.value",
        "WITH u AS MATERIALIZED (TABLE t) UPDATE t SET value = u.value FROM u WHERE u.id = t.id",
        "UPDATE t SET value = read_value() + 1 WHERE id = 1",
        f"INSERT INTO t SELECT id, value + 1 FROM t {replacement}",
        f"INSERT INTO t VALUES (1, ({READ_LOG})) {replacement}",
        UPSERT.format(1) + "value = read_value() + 1",
    ]:
        assert try_commit(sessions, statement, INCREMENT) == "40001", statement
        assert try_commit(sessions, statement, LOCK_ROW) == "COMMIT", statement
    for statement in [
        "DELETE FROM t WHERE id IN (SELECT id FROM t WHERE value = 0 LIMIT 5) AND id < 2",
        f"INSERT INTO t VALUES (1, get_value(1) + 1) {replacement}",
    ]:
        assert try_commit(sessions, statement, INCREMENT) == "40001", statement
        assert try_commit(sessions, statement, "UPDATE t SET value = 1 WHERE id = 2") == "COMMIT"
    sessions[0].execute(
        "CREATE FUNCTION get_one() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"
    )
    for statement in [
        "UPDATE t SET value = value + keys.id FROM keys WHERE keys.id = t.id",
        f"INSERT INTO t VALUES (1, get_one()) {replacement}",
    ]:
        assert try_commit(sessions, statement, INCREMENT) == "COMMIT", statement


def test_a_lock_without_a_change_is_a_conflict(sessions):
    for skipped_upsert in LOCKING_STATEMENTS[-2:]:
        for second in (
            skipped_upsert,
            f"INSERT INTO log VALUES (1); {skipped_upsert}",
            f"BEGIN ISOLATION LEVEL REPEATABLE READ; {skipped_upsert}; COMMIT",
        ):
            assert try_commit(sessions, f"{LOCK_ROW}; {READ_LOG}", second) == "40001", second
    insertion = "INSERT INTO keys VALUES (2)"
    deletion = "DELETE FROM keys WHERE id = 2"
    for first in (
        f"{insertion}; {READ_LOG}",
        f"{insertion}; {READ_LOG}; {deletion}",
        f"{insertion} ON CONFLICT DO NOTHING; {READ_LOG}",
    ):
        assert try_commit(sessions, first, f"{insertion}; {deletion}") == "40001", first
        other_keys = "INSERT INTO keys VALUES (3); DELETE FROM keys"
        assert try_commit(sessions, first, other_keys) == "COMMIT", first
    assert try_commit(sessions, f"{insertion}; {READ_LOG}", insertion) == "23505"
    first = f"{UPSERT.format(9)} version = 1; {READ_LOG}"
    second = "INSERT INTO t VALUES (9); DELETE FROM t WHERE id = 9"
    assert try_commit(sessions, first, second) == "40001"


def test_an_ended_lock_does_not_fail_repeatable_read(sessions):
    session, other_session = sessions
    session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {READ_ROW}")
    other_session.execute(f"{LOCKING_STATEMENTS[-1]}; {READ_LOG}")
    session.execute(INCREMENT)
    assert try_statement(session, "COMMIT") == "COMMIT"


@pytest.mark.parametrize("suffix", ["", "RETURNING value"])
@pytest.mark.parametrize("command", ["DELETE FROM t", "UPDATE t SET value = 7"])
def test_a_row_that_replaces_a_scanned_one_is_not_written(sessions, command, suffix):
    session, other_session = sessions
    statement = f"""{command} WHERE id = 1 AND {PAUSE}
                    AND NOT EXISTS (SELECT FROM log WHERE log.id = t.id) {suffix}"""
    replacement = (
        "DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1, 0); INSERT INTO log VALUES (1)"
    )
    result = run_with_pause(session, lambda: session.execute(statement), other_session, replacement)
    assert result.rowcount == 0
    assert fetch_rows(session, READ_ROW) == [(0,)]


def test_a_rewritten_or_own_row_is_not_taken_for_a_replacement(sessions):
    session, other_session = sessions
    deletion = f"DELETE FROM keys WHERE id > 0 AND {PAUSE}"
    rewrite = "UPDATE keys SET id = id"
    outcome = run_with_pause(
        session, lambda: try_statement(session, deletion), other_session, rewrite
    )
    assert outcome == "DELETE 1"
    session.execute("DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (1); UPDATE t SET value = 7")
    assert fetch_rows(session, "SELECT value FROM t") == [(7,), (7,)]


def test_deletion_of_a_locked_row_is_a_conflict(sessions):
    for lock in LOCKING_STATEMENTS:
        assert try_commit(sessions, f"{lock}; {READ_LOG}", "DELETE FROM t") == "40001", lock


def test_read_of_a_locked_row_is_checked(sessions):
    for lock in LOCKING_STATEMENTS:
        assert try_commit(sessions, f"{lock}; {READ_ROW}", INCREMENT) == "40001", lock


def test_write_that_precedes_no_read_of_other_rows_does_not_conflict(sessions):
    for statements in [
        f"{READ_LOG}; {LOCK_ROW}",
        f"{LOCK_ROW}; {READ_ROW}; INSERT INTO log VALUES (1)",
        f"SAVEPOINT s; {LOCK_ROW}; {READ_LOG}; ROLLBACK TO s; {LOCK_ROW}",
        f"{UPSERT.format(1)} value = 1; SAVEPOINT s; {UPSERT.format(2)} value = 1; ROLLBACK TO s",
    ]:
        assert try_commit(sessions, statements, LOCK_ROW) == "COMMIT", statements
    session, other_session = sessions
    session.execute(f"BEGIN; {LOCK_ROW}")
    other_session.execute(f"{LOCK_ROW}; INSERT INTO log VALUES (1)")
    assert fetch_value(session, READ_LOG) == 1
    assert try_statement(session, "COMMIT") == "COMMIT"


def test_rollback_to_savepoint_keeps_the_protection_of_a_read(sessions):
    for rolled_back in [
        f"INSERT INTO log VALUES (1); {READ_ROW}",
        f"{INCREMENT}; {READ_ROW}",
        f"{INCREMENT} RETURNING value",
        f"{INCREMENT} AND value > 0",
        f"INSERT INTO log VALUES (1); {READ_LOG}",
        f"SAVEPOINT inner_step; {INCREMENT} RETURNING value; RELEASE inner_step",
    ]:
        statements = f"{LOCK_ROW}; SAVEPOINT step; {rolled_back}; ROLLBACK TO step"
        assert try_commit(sessions, statements, INCREMENT) == "40001", rolled_back
        assert try_commit(sessions, statements, "DELETE FROM t WHERE id = 2") == "COMMIT"


@pytest.mark.parametrize("table_name", ["t", "keys"])
def test_key_self_assignment_conflicts_under_repeatable_read(sessions, table_name):
    update = f"UPDATE {table_name} SET id = id WHERE id = 1"
    statements = f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; {update}"
    assert try_commit(sessions, statements, statements) == "40001"


def test_function_that_reads_the_updated_row_loses_no_update(sessions):
    session, other_session = sessions
    for statement in [
        "UPDATE t SET value = get_value(id) + 1 WHERE id = 1",
        "UPDATE t SET value = 1 WHERE id = 1 AND get_value(id) = 0",
        "UPDATE t SET value = (SELECT get_value(t.id)) WHERE id = 1",
        "DELETE FROM t WHERE id = 1 AND get_value(1) = 0",
        UPSERT.format(1) + "value = get_value(1) + 1",
    ]:
        assert try_commit(sessions, statement, INCREMENT) == "40001", statement
    session.execute(RESET_TABLES)
    claim = f"UPDATE t SET value = 1 WHERE id = 1 AND CASE WHEN get_value(id) = 0 THEN {PAUSE} END"
    result = run_with_pause(
        session, lambda: try_statement(session, claim), other_session, INCREMENT
    )
    assert result == "UPDATE 0"


@pytest.mark.parametrize("removal", ["TRUNCATE t; INSERT INTO t VALUES (1)", "DROP TABLE t"])
def test_removal_of_a_table_keeps_the_checks_of_its_rows(sessions, removal):
    session, other_session = sessions
    for concurrent_statement, expected in [(INCREMENT, "40001"), (READ_ROW, "COMMIT")]:
        session.execute("BEGIN; DELETE FROM t RETURNING *; INSERT INTO log VALUES (1)")
        other_session.execute(concurrent_statement)
        session.execute(f"{removal}; {READ_LOG}")
        assert try_statement(session, "COMMIT") == expected
    assert try_statement(session, "TABLE t") == (
        "42P01" if "DROP" in removal else [(1, None, None)]
    )


def test_query_never_misses_a_conditional_write_of_its_transaction(sessions):
    session, other_session = sessions
    for statement, expected in [("DELETE FROM t", [(2, 0)]), ("UPDATE t SET version = 1", "40001")]:
        session.execute(RESET_TABLES)
        session.execute(f"BEGIN; {statement} WHERE id = 1 AND value = 0")
        other_session.execute(INCREMENT)
        assert try_statement(session, "SELECT id, version FROM t") == expected
        session.execute("ROLLBACK")


def test_row_with_many_operations_loses_a_rolled_back_column(sessions):
    session, _ = sessions
    session.execute("BEGIN;" + f"{UPSERT.format(9)} value = t.value + 1;" * 20)
    session.execute("SAVEPOINT step; ALTER TABLE t ADD discarded int DEFAULT 7; TABLE t")
    session.execute("ROLLBACK TO step; ALTER TABLE t ADD kept int DEFAULT 5")
    rows = fetch_rows(session, "SELECT kept FROM t WHERE id = 9")
    session.execute("ROLLBACK")
    assert rows == [(5,)]


@pytest.mark.parametrize("command", ["DELETE FROM t", "UPDATE t SET value = 1"])
def test_keyed_write_ignores_a_row_that_its_snapshot_lacks(sessions, command):
    session, other_session = sessions
    session.execute(
        f"""
        CREATE FUNCTION is_log_empty() RETURNS bool STABLE LANGUAGE plpgsql
        AS $$ BEGIN RETURN CASE WHEN ({READ_LOG}) = 0 THEN {PAUSE} END; END $$
        """
    )
    for condition in [
        f"(SELECT CASE WHEN count(*) = 0 THEN {PAUSE} END FROM log)",
        "is_log_empty()",
    ]:
        session.execute(RESET_TABLES)
        statement = f"{command} WHERE id IN (1, 9) AND {condition}"
        insertion = "INSERT INTO t VALUES (9, 0, 0); INSERT INTO log VALUES (9)"
        run_with_pause(
            session, lambda text=statement: session.execute(text), other_session, insertion
        )
        assert fetch_rows(session, "SELECT value FROM t WHERE id = 9") == [(0,)], condition


def test_clock_offset_causes_no_conflict_with_an_earlier_commit(create_cluster):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as session:
        definition = "(id int PRIMARY KEY, version int) WITH (tablets = 1, replication_factor = 1)"
        session.execute(f"CREATE TABLE t {definition}")
        (server_name,) = get_server_names(cluster, "t")

        def create_log_on_other_server():
            session.execute(f"DROP TABLE IF EXISTS log; CREATE TABLE log {definition}")
            return get_server_names(cluster, "log") != [server_name]

        wait_until(create_log_on_other_server)
        restart_with_clock_offset(cluster, server_name, 300)
        session.execute("INSERT INTO t VALUES (1, 0)")
        for _ in range(200):
            session.execute(f"{LOCK_ROW}; {READ_LOG}")
        assert fetch_rows(session, "TABLE t") == [(1, 200)]

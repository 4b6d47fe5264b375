"""A blind autocommit write that a transaction with DDL overtakes runs under the new catalog."""

from concurrent.futures import ThreadPoolExecutor
from itertools import product
from threading import Event

import psycopg
import pytest
from cluster_control import wait_until
from sql.statements import try_statement

INCREMENT = "UPDATE t SET value = value + 1 WHERE id = %s"
# Unlike other nested writes, an upsert reads nothing.
UPSERT_CLAUSE = "ON CONFLICT (id) DO UPDATE SET value = excluded.value"
SWAP = """
    ALTER TABLE t RENAME TO previous; CREATE TABLE t (note text, value int, id int PRIMARY KEY);
    INSERT INTO t VALUES ('', 100, 1); GRANT ALL ON t TO {role}
"""
# The DDL, the write, its outcome, and the values of the table afterwards.
CASES = {
    "added column": ("ALTER TABLE t ADD note text", INCREMENT, "UPDATE 1", [101]),
    "new default": (
        "ALTER TABLE t ALTER value SET DEFAULT 7",
        "INSERT INTO t VALUES (%s + 1) RETURNING value",
        [(7,)],
        [7, 100],
    ),
    "restarted sequence": (
        "ALTER SEQUENCE t_id_seq RESTART 50",
        "INSERT INTO t (value) VALUES (%s) RETURNING id",
        [(50,)],
        [1, 100],
    ),
    "replaced function": (
        "CREATE OR REPLACE FUNCTION get_value() RETURNS int IMMUTABLE RETURN 8",
        "INSERT INTO t VALUES (%s + 1, get_value())",
        "INSERT 0 1",
        [8, 100],
    ),
    "swapped table": (SWAP, INCREMENT, "UPDATE 1", [101]),
    "new check": ("ALTER TABLE t ADD CHECK (value < 101) NOT VALID", INCREMENT, "23514", [100]),
    "renamed column": ("ALTER TABLE t RENAME value TO cents", INCREMENT, "42703", [100]),
    "revoked privilege": ("REVOKE ALL ON t FROM {role}", INCREMENT, "42501", [100]),
}


def run_write(session, statement, protocol):
    try:
        if protocol == "simple":
            cursor = session.execute(statement % 1)
        else:
            cursor = session.execute(statement, [1], prepare=protocol == "prepared")
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def run_overtaken_write(gateway_pair, ddl, statement, protocol="extended"):
    """Returns the outcome of `statement`, and the values of the table afterwards."""
    owner, role = gateway_pair.owner, gateway_pair.name
    owner.execute(f"""
        CREATE TABLE t (id serial PRIMARY KEY, value int) WITH (tablets = 1);
        CREATE FUNCTION get_value() RETURNS int IMMUTABLE RETURN 0;
        CREATE FUNCTION add_row(key int) RETURNS void LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO t VALUES (key + 1) {UPSERT_CLAUSE}; END';
        GRANT ALL ON t, t_id_seq TO {role}; INSERT INTO t (value) VALUES (1)
    """)
    writer = gateway_pair.open_role_session(1)
    writer.execute(f"PREPARE add_row AS INSERT INTO t VALUES ($1 + 1) {UPSERT_CLAUSE}")
    notices = []
    writer.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    with gateway_pair.block_replay():
        migration = gateway_pair.start_call(
            owner.execute, f"UPDATE t SET value = 100; {ddl.format(role=role)}"
        )
        wait_until(lambda: migration.done() or gateway_pair.read_column("t", 1) == [100])
        write = gateway_pair.start_call(run_write, writer, statement, protocol)
    migration.result()
    outcome = write.result()
    assert (try_statement(writer, "SELECT 1"), notices) == ([(1,)], [])
    return outcome, gateway_pair.read_column("t", 1)


@pytest.mark.parametrize(
    ("name", "protocol"),
    [*((name, "extended") for name in CASES), *product(["added column"], ["simple", "prepared"])],
)
def test_overtaken_write_is_planned_again(gateway_pair, name, protocol):
    ddl, statement, *expected = CASES[name]
    assert run_overtaken_write(gateway_pair, ddl, statement, protocol) == tuple(expected)


@pytest.mark.parametrize(
    "statement",
    ["EXECUTE add_row(%s)", "DO 'BEGIN PERFORM add_row(%s); END'", "SELECT add_row(%s)"],
)
@pytest.mark.parametrize("name", ["new default", "revoked privilege"])
def test_overtaken_nested_write_is_repeated(gateway_pair, statement, name):
    ddl, *_, expected_values = CASES[name]
    outcome, values = run_overtaken_write(gateway_pair, ddl, statement, "simple")
    assert values == expected_values
    assert (outcome in ("42501", "40001")) == (name == "revoked privilege")


def test_repeated_write_keeps_its_result_columns(gateway_pair):
    assert run_overtaken_write(
        gateway_pair, "ALTER TABLE t ADD note text", "INSERT INTO t VALUES (2, %s) RETURNING *"
    ) in [("40001", [100]), ([(2, 1, None)], [1, 100])]


@pytest.mark.parametrize("atomic_commit", ["on", "off"])
def test_migrations_interrupt_no_blind_update(gateway_pair, atomic_commit):
    owner = gateway_pair.owner
    owner.execute("""
        CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 2);
        INSERT INTO t SELECT generate_series(0, 3), 0
    """)
    is_finished = Event()

    def increment_row(key):
        session = gateway_pair.open_session(key % 2)
        session.execute(f"SET nyala.atomic_commit = {atomic_commit}")
        update_count = 0
        while not is_finished.is_set():
            update_count += session.execute(INCREMENT, [key]).rowcount
        return (update_count,)

    with ThreadPoolExecutor() as executor:
        update_counts = executor.map(increment_row, range(4))
        try:
            for key in range(10, 30):
                owner.execute(
                    f"ALTER TABLE t ALTER value SET DEFAULT {key}; INSERT INTO t VALUES ({key})"
                )
        finally:
            is_finished.set()
    assert list(update_counts) == try_statement(
        owner, "SELECT value FROM t WHERE id < 4 ORDER BY id"
    )

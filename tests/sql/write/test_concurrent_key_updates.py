"""A write that scans for its rows does not miss one whose key changes meanwhile."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from sql.paused_statement import PAUSE, run_with_pause
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_rows

CREATE_TABLE = "CREATE TABLE t (id int PRIMARY KEY, value int) WITH (tablets = 3)"
RESET_TABLE = "DELETE FROM t; INSERT INTO t VALUES (1, 1), (2, 50)"
# The subquery runs for the first row that the scan returns, and leaves a blind write blind.
CONDITION = f"value < 9 AND (SELECT {PAUSE}) IS DISTINCT FROM (id < 0)"
# The values of the table after each statement.
EXPECTED_VALUES = {
    f"UPDATE t SET value = 2 WHERE {CONDITION}": [2, 50],
    f"UPDATE t SET value = value + 1 WHERE {CONDITION}": [2, 50],
    f"UPDATE t SET value = value + 1 WHERE {CONDITION} RETURNING value": [2, 50],
    f"UPDATE t SET value = 2, id = id + 10 WHERE {CONDITION}": [2, 50],
    f"DELETE FROM t WHERE {CONDITION}": [50],
    f"DELETE FROM t WHERE {CONDITION} RETURNING value": [50],
    f"WITH a AS (DELETE FROM t WHERE {CONDITION}) SELECT": [50],
    f"MERGE INTO t USING (SELECT) s ON {CONDITION} WHEN MATCHED THEN DELETE": [50],
}
KEY_UPDATES = [
    "UPDATE t SET id = 5 WHERE id = 1",
    "UPDATE t SET id = 3 - id",
    "UPDATE t SET id = 5 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 5",
]


def list_values(session):
    return [value for (value,) in fetch_rows(session, "SELECT value FROM t ORDER BY value")]


@pytest.mark.parametrize("key_update", KEY_UPDATES)
def test_autocommit_statement_writes_the_moved_row(session, open_session, key_update):
    other_session = open_session()
    session.execute(CREATE_TABLE)
    for statement, expected_values in EXPECTED_VALUES.items():
        session.execute(RESET_TABLE)
        run_with_pause(session, lambda s=statement: session.execute(s), other_session, key_update)
        assert list_values(session) == expected_values, statement


@pytest.mark.parametrize("key_update", KEY_UPDATES)
def test_transaction_block_conflicts(session, open_session, key_update):
    other_session = open_session()
    session.execute(CREATE_TABLE)
    for statement in EXPECTED_VALUES:
        session.execute(RESET_TABLE)
        transaction = f"BEGIN; {statement}; COMMIT"
        outcome = run_with_pause(
            session, lambda s=transaction: try_statement(session, s), other_session, key_update
        )
        session.execute("ROLLBACK")
        assert (outcome, list_values(session)) == ("40001", [1, 50]), statement


def test_row_without_a_key_moves_to_another_range(session, open_session):
    execute_statements(
        session,
        "CREATE TABLE t (id int, value int) PARTITION BY RANGE (id)",
        "SELECT nyala.add_range_partition('t', n, n + 3) FROM generate_series(0, 3, 3) n",
        RESET_TABLE,
    )
    deletion = f"DELETE FROM t WHERE {CONDITION}"
    run_with_pause(session, lambda: session.execute(deletion), open_session(), KEY_UPDATES[0])
    assert list_values(session) == [50]


def test_increments_reach_every_row_while_keys_change(gateway_pair):
    gateway_pair.owner.execute(f"{CREATE_TABLE}; INSERT INTO t SELECT generate_series(1, 20), 0")
    statements = [
        "UPDATE t SET id = id % 40 + 1",
        "UPDATE t SET id = 41 - id",
        "UPDATE t SET value = value + 1",
        "UPDATE t SET value = value + 1 RETURNING value",
    ]

    def repeat_statement(index):
        execute_statements(gateway_pair.open_session(index % 2), *[statements[index]] * 30)

    with ThreadPoolExecutor(len(statements)) as executor:
        list(executor.map(repeat_statement, range(len(statements))))
    assert list_values(gateway_pair.owner) == [60] * 20

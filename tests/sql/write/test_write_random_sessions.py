"""Two overlapping random transactions commit only with results that PostgreSQL can give.

The second transaction runs as a whole between two statements of the first. PostgreSQL would make
one of them wait for the other's row locks, so the reference tries each position that needs no wait.
"""

import random

import psycopg
import pytest
from postgres_server import run_postgres_server
from sql.write_comparison import observe_statement

DEFINITIONS = """
    CREATE TABLE t (id int PRIMARY KEY, a int, b int);
    CREATE FUNCTION get_a(key int) RETURNS int LANGUAGE sql AS 'SELECT a FROM t WHERE id = key'
"""
RESET_TABLE = "DELETE FROM t; INSERT INTO t VALUES (1, 0, 0), (2, 0, 0), (3, 0, 0)"
HISTORY_COUNT = 300


@pytest.fixture(scope="module")
def reference_sessions(cluster):
    """Two sessions of the gateway's PostgreSQL without the extension, since tables are shared."""
    with run_postgres_server(cluster) as server:
        dsn = f"{server.dsn} options='-c lock_timeout=1ms -c jit=off'"
        with (
            psycopg.connect(dsn, autocommit=True) as first_session,
            psycopg.connect(dsn, autocommit=True) as second_session,
        ):
            first_session.execute(f"{DEFINITIONS}; ALTER TABLE t SET (autovacuum_enabled = off)")
            yield first_session, second_session


def make_statement(generator):
    key, other_key = generator.randint(1, 3), generator.randint(1, 3)
    column, other_column = generator.choice("ab"), generator.choice("ab")
    number = generator.randint(1, 99)
    increment = f"UPDATE t SET {column} = {column} + {number} WHERE id = {key}"
    upsert = (
        f"INSERT INTO t VALUES ({key}, 0, 0) ON CONFLICT (id) DO UPDATE SET {column} = {number}"
    )
    return generator.choice(
        [
            increment,
            f"{increment} AND {other_column} = 0",
            f"{increment} RETURNING {other_column}",
            f"UPDATE t SET id = id WHERE id = {key}",
            f"UPDATE t SET {column} = get_a({other_key}) + {number} WHERE id = {key}",
            upsert,
            f"MERGE INTO t USING (SELECT {key} AS key) s ON id = key"
            f" WHEN MATCHED AND {other_column} = 0 THEN UPDATE SET {column} = {column} + {number}",
            f"UPDATE t SET id = {generator.randint(4, 10**9)} WHERE id = {key}",
            f"WITH changed AS ({increment} RETURNING {other_column}) TABLE changed",
            f"{upsert} WHERE t.{other_column} > 0",
            f"SELECT {column} FROM t WHERE id = {key}",
            f"SELECT {column} FROM t WHERE id = {key}",
            f"SELECT sum({column}) FROM t",
        ]
    )


def make_steps(generator):
    """Returns lists of statements, each of which leaves no savepoint open."""
    steps = []
    for _ in range(generator.randint(2, 4)):
        statements = [make_statement(generator) for _ in range(generator.randint(1, 2))]
        ending = generator.choice([None, None, "ROLLBACK TO step", "RELEASE step"])
        steps.append(["SAVEPOINT step", *statements, ending] if ending else statements[:1])
    return steps


def observe_history(sessions, first_statements, second_statements, position):
    """Returns the results of both transactions, and the final rows."""

    def observe_statements(session, statements):
        return [observe_statement(session, statement, prepare=False) for statement in statements]

    sessions[0].execute(RESET_TABLE)
    first_results = observe_statements(sessions[0], ["BEGIN", *first_statements[:position]])
    second_results = observe_statements(sessions[1], ["BEGIN", *second_statements, "COMMIT"])
    first_results += observe_statements(sessions[0], [*first_statements[position:], "COMMIT"])
    return first_results, second_results, observe_statement(sessions[0], "TABLE t")


@pytest.mark.parametrize("seed", range(2))
def test_overlapping_transactions_match_postgresql(open_session, reference_sessions, seed):
    sessions = open_session(), open_session()
    sessions[0].execute(DEFINITIONS)
    generator = random.Random(seed)
    commit_count = 0
    for _ in range(HISTORY_COUNT):
        steps = make_steps(generator)
        second_statements = [make_statement(generator), make_statement(generator)]
        transactions = sum(steps, []), second_statements
        position = sum(map(len, steps[: generator.randint(1, len(steps))]))
        actual = observe_history(sessions, *transactions, position)
        if "40001" in actual[0]:
            continue
        commit_count += 1
        assert any(
            observe_history(reference_sessions, *transactions, candidate) == actual
            for candidate in reversed(range(position + 1))
        ), f"transactions={transactions} position={position} actual={actual}"
    assert commit_count > HISTORY_COUNT // 3

"""Two STABLE functions in one PL/pgSQL expression, or in the arguments of one CALL, read different
snapshots.

journal/bug-stable-calls-use-different-snapshots.md has the cause.
"""

import threading

from known_bugs.marks import assert_equal, timing_dependent_bug

CALL_COUNT = 100
TOTAL_BALANCE = 200


@timing_dependent_bug
def test_stable_calls_use_different_snapshots(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int);
        INSERT INTO accounts VALUES (1, 100), (2, 100);
        CREATE FUNCTION get_balance(account_id int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT balance FROM accounts WHERE id = account_id); END';
        CREATE FUNCTION get_sql_balance(account_id int) RETURNS int STABLE LANGUAGE sql
            AS 'SELECT balance FROM accounts WHERE id = account_id';
        CREATE PROCEDURE add_balances(first_balance int, second_balance int,
            INOUT total int) LANGUAGE plpgsql
            AS 'BEGIN total := first_balance + second_balance; END'""")
    for name, callee in [("get_total", "get_balance"), ("get_sql_total", "get_sql_balance")]:
        expression = f"{callee}(1) + {callee}(2)"
        body = f"BEGIN RETURN {expression}; END"
        session.execute(f"CREATE FUNCTION {name}() RETURNS int LANGUAGE plpgsql AS '{body}'")
    statements = [
        "SELECT get_total()",
        "SELECT get_sql_total()",
        "CALL add_balances(get_balance(1), get_balance(2), NULL)",
    ]
    is_finished = threading.Event()

    def run_transfers():
        with cluster.open_connection() as writer:
            while not is_finished.is_set():
                writer.execute(
                    "UPDATE accounts SET balance = balance + 3 - 2 * id WHERE id IN (1, 2)"
                )

    thread = threading.Thread(target=run_transfers)
    thread.start()
    try:
        wrong_counts = {
            statement: sum(
                session.execute(statement).fetchone() != (TOTAL_BALANCE,) for _ in range(CALL_COUNT)
            )
            for statement in statements
        }
    finally:
        is_finished.set()
        thread.join()
    assert_equal(dict.fromkeys(statements, 0), wrong_counts)

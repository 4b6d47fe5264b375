"""An autocommit function call fails with 23505 or 23514 although the function handles that error.

journal/bug-unique-violation-bypasses-handler.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug

STATEMENTS = [
    "INSERT INTO accounts VALUES (2, 0)",
    "UPDATE accounts SET balance = balance - 60 WHERE id = 1",
]


def call_twice(sessions, statement):
    """Returns the sorted results and SQLSTATEs of the calls."""
    pool = ThreadPoolExecutor(2)
    calls = []
    for session in sessions:
        calls.append(pool.submit(session.execute, "SELECT try_write(%s)", [statement]))
        time.sleep(0.5)
    return sorted(
        call.exception().sqlstate if call.exception() else call.result().fetchone()[0]
        for call in calls
    )


@timing_dependent_bug
def test_unique_violation_bypasses_handler(create_cluster):
    cluster = create_cluster(masters=1)
    sessions = [cluster.open_connection(), cluster.open_connection()]
    sessions[0].execute("""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0));
        CREATE FUNCTION try_write(statement text) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN
            EXECUTE statement;
            PERFORM pg_sleep(2);
            RETURN 'written';
        EXCEPTION WHEN unique_violation OR check_violation THEN
            RETURN 'refused';
        END $$;
        INSERT INTO accounts VALUES (1, 100)""")
    assert_equal(
        [["refused", "written"]] * 2, [call_twice(sessions, statement) for statement in STATEMENTS]
    )

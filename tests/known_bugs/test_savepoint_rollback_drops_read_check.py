"""ROLLBACK TO SAVEPOINT drops the check of a row that was written before the savepoint: a lost
update.

journal/bug-savepoint-rollback-drops-read-check.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_savepoint_rollback_drops_read_check(create_cluster):
    cluster = create_cluster(masters=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("""
        CREATE TABLE accounts (id int PRIMARY KEY, balance int, version int);
        CREATE TABLE notes (id int PRIMARY KEY)""")
    session.execute("INSERT INTO accounts VALUES (1, 100, 0)")
    session.execute("BEGIN")
    session.execute("UPDATE accounts SET version = version + 1 WHERE id = 1")
    session.execute("SAVEPOINT attempt")
    session.execute("INSERT INTO notes VALUES (1)")
    (balance,) = session.execute("SELECT balance FROM accounts WHERE id = 1").fetchone()
    session.execute("ROLLBACK TO attempt")
    increment = ThreadPoolExecutor(1).submit(
        other_session.execute, "UPDATE accounts SET balance = balance + 50 WHERE id = 1"
    )
    wait([increment], timeout=5)
    expected_balance = 140
    try:
        session.execute("UPDATE accounts SET balance = %s WHERE id = 1", [balance - 10])
        session.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        session.execute("ROLLBACK")
        expected_balance = 150
    increment.result(timeout=60)
    assert_equal(expected_balance, session.execute("SELECT balance FROM accounts").fetchone()[0])

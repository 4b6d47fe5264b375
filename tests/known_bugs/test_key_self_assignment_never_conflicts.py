"""UPDATE ... SET id = id reports one row, but the row does not count as written: updates are lost.

journal/bug-key-self-assignment-never-conflicts.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

COLUMN = "id"
STATEMENTS = [
    f"UPDATE rooms SET {COLUMN} = {COLUMN} WHERE id = 1",
    f"INSERT INTO rooms VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET {COLUMN} ="
    f" excluded.{COLUMN}",
]


def try_commit(session, *statements):
    try:
        for statement in (*statements, "COMMIT"):
            session.execute(statement)
    except psycopg.errors.SerializationFailure:
        session.execute("ROLLBACK")
        return False
    return True


def is_increment_lost(statement, session, other_session):
    session.execute("BEGIN")
    session.execute(statement)
    (price,) = session.execute("SELECT price FROM rooms").fetchone()
    increment = ThreadPoolExecutor(1).submit(
        other_session.execute, "UPDATE rooms SET price = price + 50"
    )
    wait([increment], timeout=5)
    is_committed = try_commit(session, f"UPDATE rooms SET price = {price + 1} WHERE id = 1")
    increment.result(timeout=60)
    return session.execute("SELECT price FROM rooms").fetchone()[0] != price + 50 + is_committed


def count_overlapping_commits(statement, sessions):
    for session in sessions:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.execute("SELECT * FROM rooms")
    return sum(try_commit(session, statement) for session in sessions)


@timing_dependent_bug
def test_key_self_assignment_never_conflicts(create_cluster):
    failures = []
    cluster = create_cluster(masters=1)
    sessions = [cluster.open_connection(), cluster.open_connection()]
    sessions[0].execute("CREATE TABLE rooms (id int PRIMARY KEY, name text, price int)")
    sessions[0].execute("INSERT INTO rooms VALUES (1, 'a', 100)")
    for statement in STATEMENTS:
        try:
            sessions[0].execute(statement)
        except psycopg.errors.FeatureNotSupported:
            continue
        if is_increment_lost(statement, *sessions):
            failures.append(f"{statement}: lost update under READ COMMITTED")
        if count_overlapping_commits(statement, sessions) > 1:
            failures.append(f"{statement}: two commits under REPEATABLE READ")
    assert_equal([], failures)

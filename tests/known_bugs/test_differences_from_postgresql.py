"""Accepted SQL whose result differs from PostgreSQL's.

journal/bug-differences-from-postgresql.md has the causes.
"""

import pytest
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

pytestmark = deterministic_bug


@pytest.fixture
def sessions(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id float8 PRIMARY KEY, value int) WITH (tablets = 1)")
    session.execute("INSERT INTO t VALUES (1, 0), (2, 0)")
    return session, cluster.open_connection()


def test_setval_survives_a_rollback(sessions):
    sessions[0].execute("CREATE SEQUENCE numbers")
    sessions[0].execute("BEGIN; SELECT setval('numbers', 50); ROLLBACK")
    assert_equal([(51,)], try_statement(sessions[0], "SELECT nextval('numbers')"))


def test_a_rolled_back_write_conflicts_with_a_lock(sessions):
    session, other_session = sessions
    lock = "UPDATE t SET value = 1 WHERE id = 1"
    session.execute(f"BEGIN; {lock}; SELECT count(*) FROM t")
    other_session.execute(f"BEGIN; SAVEPOINT s; {lock}; ROLLBACK TO s")
    other_session.execute("INSERT INTO t VALUES (3); COMMIT")
    assert_equal("40001", try_statement(session, "COMMIT"))


def test_an_error_of_a_conflict_in_a_block_is_40001(sessions):
    session, other_session = sessions
    session.execute("BEGIN; UPDATE t SET value = 1 WHERE id = 1; SELECT count(*) FROM t")
    other_session.execute("UPDATE t SET value = 2 WHERE id = 1; INSERT INTO t VALUES (3)")
    statement = "DO 'BEGIN ASSERT (SELECT count(*) FROM t) = 2; END'"
    assert_equal("40001", try_statement(session, statement))

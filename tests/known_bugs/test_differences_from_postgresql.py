"""Accepted SQL whose result differs from PostgreSQL's.

journal/bugs/open/differences-from-postgresql.md has the causes.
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


def test_a_truncation_after_a_rolled_back_write_is_no_conflict(sessions):
    session, other_session = sessions
    session.execute("BEGIN; SAVEPOINT s; UPDATE t SET value = 1 WHERE id = 1")
    other_session.execute("INSERT INTO t VALUES (3)")
    session.execute("TABLE t; ROLLBACK TO s")
    other_session.execute("TRUNCATE t")
    assert_equal("COMMIT", try_statement(session, "COMMIT"))


def test_a_later_use_of_a_rolled_back_key_is_no_conflict(sessions):
    session, other_session = sessions
    session.execute("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (-1); TABLE t")
    other_session.execute("INSERT INTO t VALUES (-2)")
    session.execute("TABLE t; ROLLBACK TO s")
    other_session.execute("INSERT INTO t VALUES (-1); DELETE FROM t")
    assert_equal("COMMIT", try_statement(session, "COMMIT"))


def test_a_duplicate_key_precedes_the_error_of_a_returned_function(sessions):
    session, _ = sessions
    session.execute("""CREATE FUNCTION invert(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN 1 / $1; END'""")
    statement = "INSERT INTO t VALUES (1, 0) RETURNING invert(value)"
    assert_equal("23505", try_statement(session, statement))

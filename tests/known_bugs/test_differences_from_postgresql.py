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


def test_a_large_rolled_back_insert_conflicts_with_an_open_insert(sessions):
    session, other_session = sessions
    session.execute("BEGIN; INSERT INTO t VALUES (30000)")
    other_session.execute("BEGIN; INSERT INTO t SELECT generate_series(3, 30000); ROLLBACK")
    assert_equal("40001", try_statement(session, "COMMIT"))


def test_a_truncation_keeps_the_conflict_with_a_rolled_back_write(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    session, other_session = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    session.execute("BEGIN; INSERT INTO t VALUES (1)")
    other_session.execute("BEGIN; INSERT INTO t VALUES (1); ROLLBACK")
    other_session.execute("TRUNCATE t")
    assert_equal("40001", try_statement(session, "COMMIT"))

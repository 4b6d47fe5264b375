"""A transaction's snapshot covers the tables that a savepoint had removed when it was taken."""

import pytest
from sql.statements import execute_statements, try_statement


@pytest.mark.parametrize("first_query", ["SELECT 1", "TABLE other"])
@pytest.mark.parametrize(
    "ddl",
    [
        "DROP TABLE t",
        "DROP TABLE t; CREATE TABLE t (id int PRIMARY KEY)",
        "ALTER TABLE t DROP CONSTRAINT t_pkey",
        "TRUNCATE t",
    ],
)
def test_a_table_is_usable_after_its_removal_is_rolled_back(open_session, ddl, first_query):
    session, writer = open_session(), open_session()
    execute_statements(
        session,
        "CREATE TABLE t (id int PRIMARY KEY, value int); CREATE TABLE other (id int PRIMARY KEY)",
        "INSERT INTO t VALUES (1, 0)",
        f"BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s; {ddl}; {first_query}; ROLLBACK TO s",
    )
    writer.execute("INSERT INTO t VALUES (2, 0)")
    assert try_statement(session, "TABLE t") == [(1, 0)]
    execute_statements(session, "UPDATE t SET value = 1", "COMMIT")
    assert try_statement(writer, "TABLE t ORDER BY id") == [(1, 1), (2, 0)]

"""Runs SQL statements and returns their outcomes as comparable values."""

import psycopg


def execute_statements(session, *statements):
    for statement in statements:
        session.execute(statement)


def try_statement(session, statement):
    """Returns the rows, the command tag, or the SQLSTATE of the error."""
    try:
        cursor = session.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate or "connection lost"
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def compare_queries(open_connection, setup_statements, queries):
    """Returns (expected, actual): the outcomes of `queries` on temporary and on Nyala tables."""
    outcomes = []
    for create_command in ("CREATE TEMPORARY TABLE", "CREATE TABLE"):
        with open_connection() as session:
            for statement in setup_statements:
                session.execute(statement.replace("CREATE TABLE", create_command))
            outcomes.append([try_statement(session, query) for query in queries])
    return tuple(outcomes)

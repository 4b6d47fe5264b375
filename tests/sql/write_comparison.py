"""Runs statements on Nyala tables and on PostgreSQL's own tables, and requires equal results."""

import psycopg


def fetch_rows(connection, statement, parameters=None):
    return connection.execute(statement, parameters).fetchall()


def fetch_value(connection, statement, parameters=None):
    return connection.execute(statement, parameters).fetchone()[0]


def observe_statement(connection, statement, parameters=None, **options):
    """Returns the SQLSTATE of an error, or the command tag and the rows in a canonical order."""
    try:
        cursor = connection.execute(statement, parameters, **options)
    except psycopg.Error as error:
        if error.sqlstate is None or error.sqlstate.startswith("XX"):
            raise
        return error.sqlstate
    return cursor.statusmessage, sorted(map(repr, cursor.fetchall())) if cursor.description else []


class WriteComparison:
    """In the reference connection, temporary heap tables hide the Nyala tables."""

    def __init__(self, connection, reference_connection):
        self.connection = connection
        self.reference_connection = reference_connection
        self.table_names = []

    def create_table(self, name, columns, options="tablets = 3"):
        self.connection.execute(f"CREATE TABLE {name} ({columns}) WITH ({options})")
        self.reference_connection.execute(f"CREATE TEMPORARY TABLE {name} ({columns})")
        self.table_names.append(name)

    def compare_statement(self, statement, parameters=None, **options):
        expected = observe_statement(self.reference_connection, statement, parameters, **options)
        actual = observe_statement(self.connection, statement, parameters, **options)
        assert actual == expected, f"{statement}: expected {expected}, got {actual}"
        return actual

    def compare_tables(self):
        for name in self.table_names:
            self.compare_statement(f"SELECT * FROM {name}")

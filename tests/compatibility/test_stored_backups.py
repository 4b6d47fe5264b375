"""Tables from the backups of earlier releases keep their names, and accept rows."""

import pytest
from compatibility.stored_backups import COLUMNS, VERSIONS, restore_tables
from sql.statements import try_statement


@pytest.mark.parametrize("version", VERSIONS)
def test_tables_with_sequences_accept_rows(create_cluster, version):
    session = restore_tables(create_cluster, version)
    tables = [table for table, column in COLUMNS.items() if column != "int DEFAULT 1"]
    outcomes = {
        table: try_statement(session, f"INSERT INTO {table} DEFAULT VALUES") for table in tables
    }
    assert outcomes == dict.fromkeys(tables, "INSERT 0 1")

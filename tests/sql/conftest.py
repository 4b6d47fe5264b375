"""Fixtures of the SQL tests."""

import pytest
from sql.reference_tables import ReferenceTables


@pytest.fixture(scope="session")
def reference_tables(cluster):
    """Creates pairs of a Nyala table and a heap table, on one connection."""
    with cluster.open_connection() as connection:
        tables = ReferenceTables(connection)
        yield tables
        tables.drop_tables()


@pytest.fixture(scope="session")
def sample_tables(reference_tables):
    """The same, with the read-only tables `samples` and `depots`."""
    reference_tables.create_sample_tables()
    return reference_tables

"""Fixtures of the SQL tests."""

import uuid
from contextlib import closing

import psycopg
import pytest
from cluster_control import Cluster
from sql.gateway_pair import GatewayPair
from sql.reference_tables import ReferenceTables
from sql.write_comparison import WriteComparison


@pytest.fixture(scope="session")
def cluster_dsn(cluster):
    return cluster.get_dsn()


@pytest.fixture
def schema_name(cluster_dsn):
    name = f"test_{uuid.uuid4().hex}"
    with psycopg.connect(cluster_dsn, autocommit=True) as connection:
        connection.execute(f"CREATE SCHEMA {name}")
        yield name
        # An exiting session drops its temporary tables, which can deadlock with the cascade.
        connection.execute(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
            " WHERE application_name = %s",
            [name],
        )
        connection.execute(f"DROP SCHEMA IF EXISTS {name} CASCADE")


@pytest.fixture
def schema_dsn(cluster_dsn, schema_name):
    """A connection string whose search path is the test's schema."""
    return psycopg.conninfo.make_conninfo(
        cluster_dsn, options=f"-c search_path={schema_name}", application_name=schema_name
    )


@pytest.fixture
def open_session(schema_dsn):
    """A function that connects to the test's schema, by default in autocommit mode."""
    connections = []

    def open_connection(**options):
        connections.append(psycopg.connect(schema_dsn, **{"autocommit": True, **options}))
        return connections[-1]

    yield open_connection
    for connection in connections:
        connection.close()


@pytest.fixture
def session(open_session):
    return open_session()


@pytest.fixture(scope="session")
def two_gateway_cluster(tmp_path_factory):
    shared_cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        shared_cluster.start_cluster(masters=1, gateways=2, memory_limit="512MiB")
        yield shared_cluster
    finally:
        shared_cluster.destroy_cluster()


@pytest.fixture
def gateway_pair(two_gateway_cluster):
    with closing(GatewayPair(two_gateway_cluster)) as pair:
        yield pair


@pytest.fixture
def comparison(open_session):
    return WriteComparison(open_session(), open_session())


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

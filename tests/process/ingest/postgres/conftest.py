import pytest
from postgres_server import run_postgres_server
from process.ingest.postgres.replication import open_replication


@pytest.fixture(scope="package")
def source_server(cluster):
    with run_postgres_server(cluster, wal_level="logical") as server:
        yield server


@pytest.fixture
def replication(cluster, source_server):
    with open_replication(cluster, source_server) as opened_replication:
        yield opened_replication

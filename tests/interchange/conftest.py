import pytest


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as opened_connection:
        yield opened_connection

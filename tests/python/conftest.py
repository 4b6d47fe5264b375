"""Makes the built package importable."""

import sys

import pytest
from cluster_control import BUILD_DIRECTORY

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as opened_connection:
        yield opened_connection

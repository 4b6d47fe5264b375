"""Fixtures of the compatibility tests."""

import os

import pytest


@pytest.fixture(autouse=True)
def isolate_stored_addresses(request):
    """Stored directories name loopback ports that the cluster of a parallel test may now use."""
    needs_shared_cluster = "cluster" in request.fixturenames
    if os.geteuid() == 0 and "create_cluster" in request.fixturenames and not needs_shared_cluster:
        request.getfixturevalue("network_namespace")

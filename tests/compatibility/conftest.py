"""Fixtures of the compatibility tests."""

import os

import pytest


@pytest.fixture(autouse=True)
def isolate_stored_servers(request):
    """Stored directories name ports and boot records that a parallel test may use too."""
    needs_shared_cluster = "cluster" in request.fixturenames
    if "create_cluster" not in request.fixturenames or needs_shared_cluster:
        return
    request.getfixturevalue("runtime_directory")
    if os.geteuid() == 0:
        request.getfixturevalue("network_namespace")

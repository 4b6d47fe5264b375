"""Fixtures that run local clusters of real processes."""

import tempfile

import pytest
from cluster_control import Cluster

# Several clusters share the machine, so each gets a small part of it.
DEFAULT_OPTIONS = {"memory_limit": "1GiB"}


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A cluster with default settings that the tests of one process share. Stop no node."""
    shared_cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        shared_cluster.start_cluster(**DEFAULT_OPTIONS)
        yield shared_cluster
    finally:
        shared_cluster.destroy_cluster()


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that starts a private cluster, with the arguments of Cluster.start_cluster."""
    clusters = []
    parent_directory = tmp_path_factory.mktemp("clusters")

    def start_private_cluster(*flags, **options):
        private_cluster = Cluster(tempfile.mkdtemp(dir=parent_directory))
        clusters.append(private_cluster)
        private_cluster.start_cluster(*flags, **{**DEFAULT_OPTIONS, **options})
        return private_cluster

    yield start_private_cluster
    for private_cluster in clusters:
        private_cluster.destroy_cluster()

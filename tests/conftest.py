"""Fixtures that run local clusters of real processes."""

import sys
import tempfile

import pytest
from cluster_control import PYTHON_DIRECTORY, Cluster
from faults.namespaces import enter_mount_namespace, enter_network_namespace

sys.path.insert(0, str(PYTHON_DIRECTORY))

# Several clusters share the machine, so each gets a small part of it.
DEFAULT_OPTIONS = {"memory_limit": "1GiB"}


def pytest_itemcollected(item):
    """Adds a test to the fast suite if the shared cluster is the only one that it needs."""
    uses_shared_cluster = {"cluster", "create_cluster"} & set(item.fixturenames) == {"cluster"}
    if uses_shared_cluster and not item.get_closest_marker("slow"):
        item.add_marker("fast")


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


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as opened_connection:
        yield opened_connection


@pytest.fixture
def runtime_directory(tmp_path, monkeypatch):
    """Holds the servers' boot records. Removing it has the effect of a reboot."""
    monkeypatch.setenv("NYALA_RUNTIME_DIRECTORY", str(tmp_path / "runtime"))
    return tmp_path / "runtime"


@pytest.fixture
def free_addresses(create_cluster):
    """The RPC and HTTP addresses of a stopped node, which no other cluster takes."""
    cluster = create_cluster(masters=1, tservers=1, gateways=0)
    cluster.stop_cluster()
    node = cluster.get_node("master-0")
    return node["address"], node["http_address"]


@pytest.fixture
def network_namespace():
    """Gives the test a private loopback network. Request it before create_cluster."""
    with enter_network_namespace():
        yield


@pytest.fixture
def mount_namespace():
    """Hides the test's mounts from the machine. Request it before create_cluster."""
    enter_mount_namespace()

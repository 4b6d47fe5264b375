"""Faults that look like harmless ones, and the reverse.

journal/bug-limits-of-disk-checks.md and journal/bug-restored-sole-voter-loses-writes.md say why.
"""

import shutil

import nyala
import pytest
from cluster.checked_load import get_cluster_status, wait_until_healthy
from cluster_control import poll_until
from faults.disks import restore_images, save_images
from known_bugs.marks import assert_equal, timing_dependent_bug


@pytest.fixture
def runtime_directory(tmp_path, monkeypatch):
    """Holds the servers' boot records. Removing it has the effect of a reboot."""
    monkeypatch.setenv("NYALA_RUNTIME_DIRECTORY", str(tmp_path / "runtime"))
    return tmp_path / "runtime"


@timing_dependent_bug
def test_a_majority_serves_after_a_graceful_reboot(create_cluster, runtime_directory):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    wait_until_healthy(cluster)
    cluster.stop_nodes("tserver-0", "tserver-1")
    shutil.rmtree(runtime_directory)

    def is_available():
        return get_cluster_status(cluster)["health"]["unavailable_count"] == 0

    assert poll_until(lambda: not is_available())
    cluster.start_nodes("tserver-1", wait=False)
    assert_equal(True, poll_until(is_available, timeout=8))


@timing_dependent_bug
def test_a_recent_image_of_a_sole_voter_is_refused_after_a_reboot(
    create_cluster, runtime_directory
):
    cluster = create_cluster("--master-flag=--replication-factor=1", masters=1, tservers=1)
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    orders = nyala.connect(cluster.directory).open_table("orders")
    cluster.kill_nodes("master-0")
    cluster.pause_nodes("tserver-0")
    save_images(cluster, "tserver-0")
    cluster.resume_nodes("tserver-0")
    orders.insert({"id": [1]})
    restore_images(cluster, "tserver-0")
    shutil.rmtree(runtime_directory)
    cluster.start_nodes("master-0", "tserver-0", wait=False)
    try:
        row_count = orders.scan().read_all().num_rows
    except nyala.Error:
        return
    assert_equal(1, row_count)

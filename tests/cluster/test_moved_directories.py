"""Data directories that get another path without a reboot."""

import shutil

import nyala
import pytest
from cluster.checked_load import wait_until_healthy


@pytest.mark.parametrize("transfer_directory", [shutil.copytree, shutil.move])
def test_a_majority_serves_from_moved_directories(create_cluster, transfer_directory):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as session:
        session.execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
        session.execute("INSERT INTO orders SELECT generate_series(1, 1000)")
    wait_until_healthy(cluster)
    cluster.stop_cluster()
    new_directory = cluster.directory.with_name("moved")
    transfer_directory(cluster.directory, new_directory)
    cluster.destroy_cluster()
    cluster.directory = new_directory
    cluster.start_nodes("master-0", "tserver-0", "tserver-1", wait=False)
    orders = nyala.connect(cluster.directory, timeout_seconds=60).open_table("orders")
    assert orders.scan().read_all().num_rows == 1000

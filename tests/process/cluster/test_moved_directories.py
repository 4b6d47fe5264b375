"""Data directories that get another path without a reboot."""

import shutil
from pathlib import Path

import nyala
import pytest
from cluster_control import wait_until
from process.cluster.checked_load import wait_until_healthy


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


def test_an_old_image_waits_under_another_path(create_cluster):
    cluster = create_cluster("--master-flag=--replication-factor=1", masters=1, tservers=1)
    cluster.open_connection().execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
    cluster.stop_cluster()
    image_directory = shutil.copytree(cluster.directory, cluster.directory.with_name("image"))
    cluster.start_nodes("master-0", "tserver-0")
    nyala.connect(cluster.directory).open_table("orders").insert({"id": [1]})
    cluster.destroy_cluster()
    cluster.directory = image_directory
    cluster.start_nodes("master-0", "tserver-0", wait=False)
    for name in ("master-0", "tserver-0"):
        log_path = Path(cluster.get_node(name)["log_path"])
        wait_until(lambda path=log_path: "has lost writes" in path.read_text(), timeout=60)
    with pytest.raises(nyala.Error):
        nyala.connect(cluster.directory, timeout_seconds=8).open_table("orders").scan().read_all()

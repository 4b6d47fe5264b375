"""What `nyala status` and `nyala server maintenance` conclude about processes that have stopped."""

import subprocess

import pytest
from cluster_control import run_nyala, wait_until
from faults.disks import fill_disk, mount_tmpfs
from process.cluster.checked_load import get_cluster_status, wait_until_healthy


def test_maintenance_waits_for_a_server_that_has_just_stopped(create_cluster):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute("CREATE TABLE orders (id int PRIMARY KEY)")
    wait_until_healthy(cluster)
    addresses = [cluster.get_node(f"tserver-{index}")["address"] for index in (0, 1)]
    cluster.run_command("server", "maintenance", addresses[0])
    cluster.stop_nodes("tserver-0")
    with pytest.raises(subprocess.TimeoutExpired):
        run_nyala("server", "maintenance", addresses[1], "--dir", cluster.directory, timeout=5)
    cluster.start_nodes("tserver-0")
    assert "can be stopped" in cluster.run_command("server", "maintenance", addresses[1]).stdout


def list_gateway_states(cluster):
    return [gateway["is_live"] for gateway in get_cluster_status(cluster)["gateways"]]


def test_a_gateway_that_cannot_apply_ddl_is_down(mount_namespace, create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    directory = cluster.directory / "gateway-0"
    (tmp_path / "orders.csv").write_text("id\n1\n")
    cluster.stop_nodes("gateway-0")
    with mount_tmpfs(directory, "300m"):
        cluster.start_nodes("gateway-0")
        wait_until(lambda: list_gateway_states(cluster) == [True])
        fill_disk(directory)
        cluster.run_command("import", "--create", "--key", "id", "orders", tmp_path / "orders.csv")
        wait_until(lambda: list_gateway_states(cluster) == [False], timeout=60)


def test_maintenance_approves_no_loss_of_a_majority(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    session.execute("CREATE TABLE pairs (id int PRIMARY KEY) WITH (replication_factor = 2)")
    addresses = [cluster.get_node(f"tserver-{index}")["address"] for index in (0, 1)]
    result = cluster.run_command("server", "maintenance", addresses[0], check=False)
    assert 'table "pairs" has replication_factor=2' in result.stderr
    session.execute("DROP TABLE pairs")
    cluster.run_command("server", "maintenance", addresses[0])
    with pytest.raises(subprocess.TimeoutExpired):
        run_nyala("server", "maintenance", addresses[1], "--dir", cluster.directory, timeout=8)
    cluster.run_command("server", "activate", addresses[0])
    assert "can be stopped" in cluster.run_command("server", "maintenance", addresses[1]).stdout


def test_a_gateway_with_a_paused_postmaster_is_down(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)

    wait_until(lambda: list_gateway_states(cluster) == [True])
    cluster.pause_nodes("gateway-0")
    try:
        wait_until(lambda: list_gateway_states(cluster) == [False], timeout=60)
    finally:
        cluster.resume_nodes("gateway-0")
    wait_until(lambda: list_gateway_states(cluster) == [True])

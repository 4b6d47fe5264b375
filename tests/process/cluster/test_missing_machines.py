"""A cluster resumes without machines that never return, and loses nothing."""

import shutil

from cluster_control import wait_until

TRUST_FLAGS = [f"--{role}-flag=--trust-disk-after-reboot" for role in ("master", "tserver")]


def create_orders(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE orders (id bigint PRIMARY KEY)")
        connection.execute("INSERT INTO orders SELECT generate_series(1, 100)")


def lose_power_and_one_server(cluster, runtime_directory):
    cluster.kill_nodes("master-0", *cluster.list_node_names("tserver"))
    shutil.rmtree(runtime_directory)
    cluster.start_nodes("master-0", "tserver-1", "tserver-2", wait=False)


def count_orders_after_insert(cluster):
    with cluster.open_connection() as connection:
        connection.execute("INSERT INTO orders VALUES (0)")
        return connection.execute("SELECT count(*) FROM orders").fetchone()[0]


def test_trusted_disks_resume_after_a_power_loss(create_cluster, runtime_directory):
    cluster = create_cluster(*TRUST_FLAGS, masters=1)
    create_orders(cluster)
    lose_power_and_one_server(cluster, runtime_directory)
    wait_until(lambda: cluster.run_command("status", check=False).returncode == 0)
    assert count_orders_after_insert(cluster) == 101


def test_the_status_names_what_rebooted_masters_wait_for(create_cluster, runtime_directory):
    cluster = create_cluster(masters=1)
    create_orders(cluster)
    lose_power_and_one_server(cluster, runtime_directory)
    address = cluster.get_node("tserver-0")["address"]
    expected = f"waiting for the tablet servers at {address} to start, or for `nyala trust-disk`"
    wait_until(lambda: expected in cluster.run_command("status", check=False).stdout)


def test_one_command_replaces_a_lost_majority_of_the_timestamp_voters(create_cluster):
    cluster = create_cluster("--master-flag=--repair-grace-seconds=3600", masters=1, gateways=0)
    assert (
        "Nothing was changed" in cluster.run_command("recover", "--replace-timestamp-voters").stdout
    )
    cluster.kill_nodes("tserver-1", "tserver-2")
    wait_until(
        lambda: "--replace-timestamp-voters" in cluster.run_command("recover", check=False).stderr
    )
    assert "new voters" in cluster.run_command("recover", "--replace-timestamp-voters").stdout
    wait_until(lambda: "has no majority" not in cluster.run_command("status").stdout)

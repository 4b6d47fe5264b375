"""The procedures of docs/guide/operations.md, on real processes and under load."""

import shutil

from cluster_control import wait_until
from process.cluster.checked_load import (
    ROW_COUNT,
    create_counters,
    get_cluster_status,
    run_checked_load,
    wait_until_healthy,
)

FAST_MASTER_FLAGS = [
    "--master-flag=--repair-grace-seconds=4",
    "--master-flag=--balance-delay-seconds=0",
]


def find_server(cluster, name):
    """Returns the masters' view of the node's current identity."""
    address = cluster.get_node(name)["address"]
    servers = get_cluster_status(cluster)["servers"]
    return next(each for each in servers if each["address"] == address and not each["is_replaced"])


def test_growing_and_shrinking_fails_no_request(create_cluster):
    cluster = create_cluster(*FAST_MASTER_FLAGS, masters=1)
    create_counters(cluster)
    with run_checked_load(cluster):
        cluster.start_cluster(tservers=4)
        wait_until(
            lambda: all(
                (server["replica_count"], server["leader_count"]) == (9, 3)
                for server in get_cluster_status(cluster)["servers"]
            )
        )
        cluster.run_command("server", "decommission", cluster.get_node("tserver-0")["address"])
        assert find_server(cluster, "tserver-0")["replica_count"] == 0
        cluster.stop_nodes("tserver-0")


def test_a_rolling_restart_fails_no_request(create_cluster):
    cluster = create_cluster()
    create_counters(cluster)
    with run_checked_load(cluster):
        for name in cluster.list_node_names("master"):
            cluster.stop_nodes(name)
            cluster.start_nodes(name)
        for name in cluster.list_node_names("tserver"):
            address = cluster.get_node(name)["address"]
            cluster.run_command("server", "maintenance", address)
            assert find_server(cluster, name)["leader_count"] == 0
            cluster.stop_nodes(name)
            cluster.start_nodes(name)
            cluster.run_command("server", "activate", address)


def test_a_dead_server_is_replaced_without_an_operator(create_cluster):
    cluster = create_cluster(*FAST_MASTER_FLAGS, masters=1, tservers=4)
    create_counters(cluster)
    with run_checked_load(cluster):
        cluster.kill_nodes("tserver-2")
        wait_until(lambda: find_server(cluster, "tserver-2")["replica_count"] == 0)


def test_empty_and_old_disks_are_rebuilt(create_cluster, tmp_path):
    cluster = create_cluster()
    create_counters(cluster)
    with run_checked_load(cluster):
        for name in ("master-0", "tserver-0"):
            cluster.wipe_node(name)
            cluster.start_nodes(name)
            wait_until_healthy(cluster)

        for name in ("master-1", "tserver-1"):
            cluster.kill_nodes(name)
            cluster.save_disk(name, tmp_path / name)
            cluster.start_nodes(name)
        old_id = find_server(cluster, "tserver-1")["server_id"]
        old_masters = get_cluster_status(cluster)["masters"]
        for name in ("master-1", "tserver-1"):
            cluster.restore_disk(name, tmp_path / name)
            cluster.start_nodes(name)
        assert find_server(cluster, "tserver-1")["server_id"] != old_id
        assert get_cluster_status(cluster)["masters"] != old_masters


def test_reads_and_writes_continue_without_masters(create_cluster):
    cluster = create_cluster(masters=1)
    create_counters(cluster)
    with cluster.open_connection() as connection:
        connection.execute("UPDATE counters SET n = 1")
        cluster.kill_nodes("master-0")
        cluster.restart_nodes("tserver-0")
        cluster.kill_nodes("tserver-1")
        connection.execute("UPDATE counters SET n = n + 1")
        assert connection.execute("SELECT sum(n) FROM counters").fetchone() == (2 * ROW_COUNT,)


def test_a_master_is_replaced_by_one_at_another_address(create_cluster):
    cluster = create_cluster(tservers=1, gateways=0)
    old_address = cluster.get_node("master-0")["address"]
    assert (
        "stop it first" in cluster.run_command("master", "remove", old_address, check=False).stderr
    )
    cluster.start_cluster(masters=4)
    cluster.stop_nodes("master-0")
    wait_until(
        lambda: cluster.run_command("master", "remove", old_address, check=False).returncode == 0
    )
    cluster.kill_nodes("master-1")
    addresses = {master["member"]["address"] for master in get_cluster_status(cluster)["masters"]}
    assert addresses == set(cluster.get_status()["masters"]) - {old_address}


def test_a_directory_from_another_cluster_is_rejected(create_cluster):
    first, second = (create_cluster(tservers=1, gateways=0) for _ in range(2))
    for name in ("tserver-0", "master-0"):
        first.stop_nodes(name)
        second.wipe_node(name)
        shutil.copytree(first.directory / name, second.directory / name)
        result = second.run_command("cluster", "start", "--node", name, check=False)
        assert result.returncode == 1
        assert "the data directory belongs to cluster" in result.stderr


def test_tablets_recover_from_the_loss_of_two_disks_only_on_request(create_cluster):
    cluster = create_cluster(masters=1)
    create_counters(cluster)
    cluster.run_command("check")
    cluster.kill_nodes("tserver-1", "tserver-2")
    for name in ("tserver-1", "tserver-2"):
        cluster.wipe_node(name)
    cluster.start_nodes("tserver-1", "tserver-2")
    wait_until(lambda: cluster.run_command("recover", check=False).stdout.count("survives") == 12)
    assert "--accept-data-loss" in cluster.run_command("recover", check=False).stderr
    assert "Recovered 12" in cluster.run_command("recover", "--accept-data-loss").stdout
    wait_until_healthy(cluster)
    with cluster.open_connection() as connection:
        assert connection.execute("SELECT count(*) FROM counters").fetchone() == (ROW_COUNT,)

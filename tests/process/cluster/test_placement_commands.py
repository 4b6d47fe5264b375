"""`nyala balance`, `nyala rack repair` and changes of the replication factor, under load."""

import json

import psycopg
import pytest
from cluster_control import wait_until
from process.cluster.checked_load import (
    create_counters,
    get_cluster_status,
    run_checked_load,
    wait_until_healthy,
)

FAST_MASTER_FLAGS = [
    "--master-flag=--repair-grace-seconds=4",
    "--master-flag=--balance-delay-seconds=0",
]


def list_tablet_ids(cluster, address):
    status = json.loads(cluster.run_command("balance", "replicas", address, "--json").stdout)
    return [replica["tablet_id"] for replica in status["replicas"]]


def count_replicas(cluster):
    return sum(server["replica_count"] for server in get_cluster_status(cluster)["servers"])


def test_an_operator_pauses_balancing_and_moves_a_replica(create_cluster):
    cluster = create_cluster(*FAST_MASTER_FLAGS, masters=1)
    create_counters(cluster)
    cluster.run_command("balance", "pause")
    cluster.start_cluster(tservers=4)
    assert "paused" in cluster.run_command("balance", "status").stdout
    source, other, _, target = (cluster.get_node(f"tserver-{i}")["address"] for i in range(4))
    assert "counters" in cluster.run_command("balance", "replicas", source).stdout
    tablet_id = list_tablet_ids(cluster, source)[0]
    for arguments, message in [
        ((999999, source, target), "no table has tablet"),
        ((tablet_id, source, "127.0.0.1:0"), "no tablet server has the address"),
        ((tablet_id, source, other), "the target has a replica"),
        ((tablet_id, target, target), "the source has no replica"),
    ]:
        result = cluster.run_command("balance", "move", *map(str, arguments), check=False)
        assert result.returncode == 1
        assert message in result.stderr
    with run_checked_load(cluster):
        cluster.run_command("balance", "move", str(tablet_id), source, target)
        assert list_tablet_ids(cluster, target) == [tablet_id]
        assert tablet_id not in list_tablet_ids(cluster, source)
        cluster.run_command("balance", "resume")
        wait_until(lambda: len(list_tablet_ids(cluster, target)) == 9)


def test_the_repair_of_a_rack_waits_for_the_operator(create_cluster):
    cluster = create_cluster(*FAST_MASTER_FLAGS, "--tserver-flag=--rack=a", masters=1, tservers=3)
    cluster.start_cluster("--tserver-flag=--rack=b", tservers=5)
    cluster.start_cluster("--tserver-flag=--rack=c", tservers=7)
    create_counters(cluster)
    wait_until_healthy(cluster)
    assert cluster.run_command("rack", "repair", "c", check=False).returncode == 1
    cluster.stop_nodes("tserver-5", "tserver-6")
    wait_until(lambda: "rack c is down" in cluster.run_command("status").stdout)
    assert json.loads(cluster.run_command("balance", "status", "--json").stdout)["moves"] == []
    assert get_cluster_status(cluster)["health"]["under_replicated_count"] == 12
    cluster.run_command("rack", "repair", "c")
    wait_until(lambda: get_cluster_status(cluster)["health"]["under_replicated_count"] == 0)
    assert "rack c is down" not in cluster.run_command("status").stdout


def test_changes_of_the_replication_factor_fail_no_request(create_cluster):
    cluster = create_cluster(*FAST_MASTER_FLAGS, masters=1, tservers=4)
    create_counters(cluster)
    with cluster.open_connection() as connection:
        with run_checked_load(cluster):
            for factor in (1, 4, 2):
                connection.execute(f"ALTER TABLE counters SET (replication_factor = {factor})")
                wait_until_healthy(cluster)
                wait_until(lambda factor=factor: count_replicas(cluster) == 12 * factor)
        with pytest.raises(psycopg.Error, match="exceeds the 4 tablet servers"):
            connection.execute("ALTER TABLE counters SET (replication_factor = 5)")
        options = connection.execute("SELECT reloptions FROM pg_class WHERE relname = 'counters'")
        assert options.fetchone() == (["tablets=12", "replication_factor=2"],)
        # The second statement replaces the table.
        with connection.transaction():
            connection.execute(
                "ALTER TABLE counters SET (replication_factor = 3, history_window = '1h')"
            )
            connection.execute("ALTER TABLE counters ADD serial_number serial")
        wait_until(lambda: count_replicas(cluster) == 36)

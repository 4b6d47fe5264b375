"""Restored disks and reboots, on real processes."""

import os
import shutil

import nyala
import psycopg
import pytest
from cluster_control import wait_until
from process.cluster.checked_load import get_cluster_status, wait_until_healthy

TABLET_COUNT = 3


def create_events(cluster):
    with cluster.open_connection() as connection:
        connection.execute(
            f"CREATE TABLE events (id bigint PRIMARY KEY) WITH (tablets = {TABLET_COUNT})"
        )
    wait_until_healthy(cluster)
    cluster.stop_nodes("gateway-0")
    events = nyala.connect(cluster.directory).open_table("events")
    events.insert({"id": range(100)})
    return events


def count_events(cluster):
    return nyala.connect(cluster.directory).open_table("events").scan().read_all().num_rows


def list_waiting_addresses(cluster):
    return [replica["address"] for replica in get_cluster_status(cluster)["waiting_replicas"]]


@pytest.mark.parametrize("reboots", [False, True])
@pytest.mark.parametrize("are_masters_down", [False, True])
def test_a_restored_image_waits_for_the_server_that_has_the_writes(
    create_cluster, runtime_directory, tmp_path, are_masters_down, reboots
):
    cluster = create_cluster(masters=1)
    events = create_events(cluster)
    address = cluster.get_node("tserver-1")["address"]
    servers = get_cluster_status(cluster)["servers"]
    server_id = next(int(each["server_id"]) for each in servers if each["address"] == address)
    events_with_timeout = nyala.connect(cluster.directory, timeout_seconds=8).open_table("events")
    cluster.kill_nodes("tserver-2", *(["master-0"] if are_masters_down else []))
    events.insert({"id": range(100, 200)})
    cluster.pause_nodes("tserver-1")
    cluster.save_disk("tserver-1", tmp_path / "image")
    cluster.resume_nodes("tserver-1")
    events.insert({"id": range(200, 300)})
    cluster.kill_nodes("tserver-0", "tserver-1")
    cluster.restore_disk("tserver-1", tmp_path / "image")
    if reboots:
        (record_path,) = runtime_directory.glob(f"*-{server_id:016x}")
        record_path.unlink()
    cluster.start_nodes("tserver-1", "tserver-2", wait=False)
    with pytest.raises(nyala.Error):
        events_with_timeout.scan().read_all()

    cluster.start_nodes("master-0", wait=False)
    wait_until(lambda: sum(each["is_live"] for each in get_cluster_status(cluster)["servers"]) == 2)
    assert get_cluster_status(cluster)["health"]["unavailable_count"] == TABLET_COUNT
    cluster.start_nodes("tserver-0")
    assert count_events(cluster) == 300
    wait_until_healthy(cluster)


def test_a_majority_restarts_after_a_kill_and_waits_after_a_reboot(
    create_cluster, runtime_directory
):
    cluster = create_cluster()
    create_events(cluster)
    majority = ["master-1", "master-2", "tserver-1", "tserver-2"]
    cluster.kill_nodes("master-0", "tserver-0", *majority)
    cluster.start_nodes(*majority)
    assert count_events(cluster) == 100

    cluster.kill_nodes(*majority)
    shutil.rmtree(runtime_directory)
    cluster.start_nodes(*majority, wait=False)
    wait_until(
        lambda: cluster.run_command("trust-disk", check=False).stdout.count("the catalog") == 2
    )
    masters = [cluster.get_node(name)["address"] for name in majority[:2]]
    cluster.run_command("trust-disk", "--accept-data-loss", *masters)
    # The timestamp tablet waits too.
    wait_until(lambda: len(list_waiting_addresses(cluster)) == 2 * (TABLET_COUNT + 1))
    assert "events" in cluster.run_command("status").stdout
    assert cluster.run_command("trust-disk", check=False).returncode == 1
    cluster.run_command("trust-disk", "--accept-data-loss")
    assert count_events(cluster) == 100
    wait_until(lambda: not list_waiting_addresses(cluster))


def test_a_single_replica_without_its_last_wal_segment_does_not_serve(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY, payload bytea) "
        "WITH (tablets = 1, replication_factor = 1)"
    )
    orders = nyala.connect(cluster.directory).open_table("orders")
    cluster.kill_nodes("master-0")  # It would record the WAL position.
    for row_id in range(60):
        last_payload = os.urandom(20_000)
        orders.insert({"id": [row_id], "payload": [last_payload]})
    cluster.kill_nodes("tserver-0")
    segment_paths = cluster.directory.glob("tserver-0/replicas-*/wal/segment-*")
    next(path for path in segment_paths if last_payload in path.read_bytes()).unlink()
    cluster.start_nodes("master-0", "tserver-0", wait=False)
    session = cluster.open_connection(options="-c statement_timeout=5s")
    with pytest.raises(psycopg.OperationalError):
        session.execute("SELECT count(*) FROM orders")


def test_all_servers_restart_after_a_reboot(create_cluster, runtime_directory):
    cluster = create_cluster()
    create_events(cluster)
    names = cluster.list_node_names("master") + cluster.list_node_names("tserver")
    cluster.kill_nodes(*names)
    shutil.rmtree(runtime_directory)
    cluster.start_nodes(*names)
    assert count_events(cluster) == 100

"""Masters that are replaced or lose their files, while a gateway keeps running."""

import shutil

import nyala
import psycopg
import pytest
from cluster_control import wait_until
from process.cluster.checked_load import get_cluster_status


def test_a_single_master_is_replaced_and_new_sessions_find_its_successor(create_cluster):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute("CREATE TABLE orders (id serial PRIMARY KEY)")
    cluster.start_cluster(masters=2)
    old_address, new_address = (cluster.get_node(f"master-{index}")["address"] for index in (0, 1))
    cluster.run_command("master", "remove", old_address)
    gateway_directory = cluster.directory / cluster.get_node("gateway-0")["data_directory"]
    wait_until(
        lambda: any(
            new_address in path.read_text() for path in gateway_directory.glob("*/nyala_masters")
        )
    )
    cluster.stop_nodes("master-0")

    masters = get_cluster_status(cluster)["masters"]
    assert [master["member"]["address"] for master in masters] == [new_address]
    with cluster.open_connection() as session:
        assert session.execute("INSERT INTO orders DEFAULT VALUES RETURNING id").fetchone() == (1,)


def test_a_running_client_finds_the_successor_of_a_single_master(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    client = nyala.connect(cluster.directory)
    client.open_table("orders").upsert({"id": [1]})
    cluster.start_cluster(masters=2)
    old_address, new_address = (cluster.get_node(f"master-{index}")["address"] for index in (0, 1))
    cluster.run_command("master", "remove", old_address)
    # The tablet servers report to the successor once it has created their replicas.
    session.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
    gateway_directory = cluster.directory / cluster.get_node("gateway-0")["data_directory"]
    wait_until(
        lambda: any(
            new_address in path.read_text() for path in gateway_directory.glob("*/nyala_masters")
        )
    )
    cluster.stop_nodes("master-0")

    client.open_table("items").upsert({"id": [2]})
    assert session.execute("SELECT count(*) FROM items").fetchone() == (2,)


def test_a_gateway_takes_no_sequence_values_from_a_master_without_its_disk(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE SEQUENCE numbers")
    session.execute("SELECT nextval('numbers') FROM generate_series(1, 1000)")
    cluster.stop_nodes("master-0")
    data_directory = cluster.directory / "master-0"
    unmounted_directory = data_directory.rename(cluster.scratch_directory / "disk")
    cluster.start_nodes("master-0")
    session.execute("SET statement_timeout = '3s'")
    with pytest.raises(psycopg.OperationalError):
        session.execute("SELECT nextval('numbers')")

    cluster.stop_nodes("master-0")
    shutil.rmtree(data_directory)
    unmounted_directory.rename(data_directory)
    cluster.start_nodes("master-0")
    assert cluster.open_connection().execute("SELECT nextval('numbers')").fetchone()[0] > 1000


def test_a_single_master_without_its_identity_file_keeps_its_catalog(create_cluster):
    cluster = create_cluster(masters=1, gateways=0)
    cluster_id = get_cluster_status(cluster)["cluster_id"]
    cluster.stop_nodes("master-0")
    (cluster.directory / "master-0" / "identity").unlink()
    cluster.start_nodes("master-0")
    assert get_cluster_status(cluster)["cluster_id"] == cluster_id

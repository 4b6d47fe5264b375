"""What the credentials of each client role may do in a running cluster."""

import uuid

import nyala
import pyarrow as pa
import pytest
from cluster_control import run_nyala

SCHEMA = pa.schema({"id": pa.int64(), "speed": pa.int64()})
INITIAL_ROW = {"id": 1, "speed": 80}


@pytest.fixture
def admin_client(cluster):
    return nyala.connect(cluster.directory)


@pytest.fixture
def table_name(admin_client):
    name = f"roles_{uuid.uuid4().hex}"
    admin_client.create_table(name, SCHEMA, "id").insert([INITIAL_ROW])
    yield name
    admin_client.drop_table(name)


def connect_as(cluster, role, output_directory):
    credentials = cluster.directory / "credentials"
    run_nyala("credentials", "issue", credentials, "--role", role, "--output", output_directory)
    return nyala.connect(masters=cluster.get_status()["masters"], credentials=output_directory)


def read_rows(client, table_name):
    return client.open_table(table_name).scan().read_all().to_pylist()


def expect_permission_denied(function, *arguments):
    with pytest.raises(nyala.Error) as raised:
        function(*arguments)
    assert raised.value.code == "PERMISSION_DENIED"


def test_read_only_role_cannot_write(cluster, admin_client, table_name, tmp_path):
    client = connect_as(cluster, "read-only", tmp_path)
    table = client.open_table(table_name)
    expect_permission_denied(table.insert, [{"id": 2, "speed": 0}])
    expect_permission_denied(table.upsert, [{"id": 1, "speed": 0}])
    expect_permission_denied(table.update, [{"id": 1, "speed": 0}])
    expect_permission_denied(table.delete, [{"id": 1}])
    assert read_rows(client, table_name) == read_rows(admin_client, table_name) == [INITIAL_ROW]


def test_only_a_writing_role_can_change_consumers(cluster, table_name, tmp_path):
    table = connect_as(cluster, "read-write", tmp_path / "writer").open_table(table_name)
    table.create_consumer("sink")
    batch = table.open_change_batch("sink")
    table = connect_as(cluster, "read-only", tmp_path / "reader").open_table(table_name)
    assert table.read_changes(batch.since, batch.until).read_all().num_rows == 1
    expect_permission_denied(table.create_consumer, "other")
    expect_permission_denied(table.acknowledge_change_batch, "sink", batch.until)
    expect_permission_denied(table.drop_consumer, "sink")
    assert [consumer.position for consumer in table.list_consumers()] == [0]


def test_read_write_role_can_write(cluster, admin_client, table_name, tmp_path):
    connect_as(cluster, "read-write", tmp_path).open_table(table_name).delete([{"id": 1}])
    assert read_rows(admin_client, table_name) == []


@pytest.mark.parametrize("role", ["read-only", "read-write"])
def test_role_cannot_change_the_catalog(cluster, admin_client, table_name, tmp_path, role):
    client = connect_as(cluster, role, tmp_path)
    expect_permission_denied(client.create_table, f"{table_name}_new", SCHEMA, "id")
    expect_permission_denied(client.drop_table, table_name)
    assert f"{table_name}_new" not in admin_client.list_tables()
    assert read_rows(admin_client, table_name) == [INITIAL_ROW]

"""A version column through the Python client, import, backup and restore."""

import uuid
from datetime import timedelta

import nyala
import pyarrow as pa
import pytest
from nyala import RowOutcome

SCHEMA = pa.schema(
    [("id", pa.int64()), pa.field("version", pa.int64(), nullable=False), ("note", pa.string())]
)


@pytest.fixture
def table_name(connection):
    name = f"versioned_{uuid.uuid4().hex}"
    yield name
    connection.execute(f"DROP TABLE IF EXISTS {name}")


@pytest.fixture
def table(cluster, table_name):
    client = nyala.connect(cluster.directory)
    return client.create_table(table_name, SCHEMA, "id", tablet_count=2, version_column="version")


def make_rows(*rows):
    return [dict(zip(SCHEMA.names, row, strict=False)) for row in rows]


def list_rows(table):
    return sorted(tuple(row.values()) for row in table.scan().read_all().to_pylist())


def test_a_deletion_outranks_earlier_versions_in_any_order(table):
    table.upsert(make_rows((1, 5, "kept"), (2, 5, "deleted"), (1, 4, "late")))
    deletions = table.delete(make_rows((1, 4), (2, 7), (3, 7), (3, 6)))
    assert deletions.counts == {RowOutcome.SKIPPED: 2, RowOutcome.DELETED: 2}
    assert table.upsert(make_rows((2, 7, "late"), (3, 7, "late"))).counts == {RowOutcome.SKIPPED: 2}
    assert table.insert(make_rows((2, 6, "late"))).counts == {RowOutcome.SKIPPED: 1}
    table.upsert(make_rows((3, 8, "new")))
    assert list_rows(table) == [(1, 5, "kept"), (3, 8, "new")]
    assert table.get_rows(make_rows((1, 0), (2, 0))).num_rows == 1


def test_invalid_options_are_rejected(cluster, table_name):
    client = nyala.connect(cluster.directory)
    for column in ["absent", "id", "note"]:
        with pytest.raises(nyala.Error, match=column):
            client.create_table(table_name, SCHEMA, "id", version_column=column)
    with pytest.raises(nyala.Error, match="primary key"):
        client.create_table(table_name, SCHEMA, version_column="version")
    with pytest.raises(nyala.Error, match="tombstone_retention"):
        client.create_table(
            table_name, SCHEMA, "id", version_column="version", tombstone_retention=timedelta(-1)
        )


@pytest.mark.parametrize("flags", [[], ["--atomic"]])
def test_import_keeps_the_highest_version(cluster, table, table_name, tmp_path, flags):
    table.delete(make_rows((2, 9)))
    path = tmp_path / "events.csv"
    path.write_text("id,version,note\n1,2,new\n1,1,late\n2,3,late\n")
    assert "highest version wins" in cluster.run_command("import", table_name, path, *flags).stderr
    assert list_rows(table) == [(1, 2, "new")]


@pytest.mark.parametrize("deleted_keys", [[], [2, 3]])
def test_restore_keeps_the_tombstones(
    cluster, connection, table, table_name, tmp_path, deleted_keys
):
    table.upsert(make_rows((1, 5, "old"), (2, 5, "old")))
    table.delete(make_rows(*[(key, 7) for key in deleted_keys]))
    expected = list_rows(table)
    cluster.run_command("backup", tmp_path / "backup", table_name)
    connection.execute(f"DROP TABLE {table_name}")
    cluster.run_command("restore", tmp_path / "backup")
    for key, version in [(1, 4), *[(key, 7) for key in deleted_keys]]:
        connection.execute(f"INSERT INTO {table_name} VALUES ({key}, {version}, 'late')")
    assert list_rows(nyala.connect(cluster.directory).open_table(table_name)) == expected


def test_an_outdated_insert_rejects_a_transaction_only_on_request(cluster, table, table_name):
    client = nyala.connect(cluster.directory)
    table = client.open_table(table_name)
    table.delete(make_rows((1, 5)))
    rows = make_rows((1, 4, "late"), (2, 4, "new"))
    with pytest.raises(nyala.RejectedRowError), client.create_transaction() as transaction:
        transaction.insert(table, rows, require_applied=True)
    with client.create_transaction() as transaction:
        transaction.insert(table, rows)
    assert list_rows(table) == [(2, 4, "new")]

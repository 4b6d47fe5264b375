"""Native clients, import, export and backup use tables without a primary key."""

import uuid

import nyala
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from sql.statements import try_statement
from sql.write_comparison import fetch_rows

ROWS = {"day": [1, 1], "details": ["[1]", "[1]"]}


@pytest.fixture(params=["", "PARTITION BY RANGE (day) WITH (ranges = '{{1,2}}')"])
def table_name(request, connection):
    name = f"table_{uuid.uuid4().hex}"
    connection.execute(f"CREATE TABLE {name} (details jsonb, day int) {request.param}")
    yield name
    connection.execute(f"DROP TABLE IF EXISTS {name}")


def count_rows(connection, table_name):
    return fetch_rows(connection, f"SELECT day, details, count(*) FROM {table_name} GROUP BY 1, 2")


def test_client_inserts_and_scans(cluster, connection, table_name):
    client = nyala.connect(cluster.directory)
    table = client.open_table(table_name)
    assert (table.schema.names, table.primary_key) == (["details", "day"], [])
    table.insert(ROWS)
    with client.create_transaction() as transaction:
        transaction.insert(table, ROWS)
    assert table.scan().read_all().to_pylist() == [{"details": "[1]", "day": 1}] * 4
    assert count_rows(connection, table_name) == [(1, [1], 4)]
    for method in (table.upsert, table.update, table.delete, table.get_rows):
        with pytest.raises(nyala.Error, match="no primary key"):
            method(ROWS)
    with pytest.raises(nyala.Error, match='column "details"'):
        table.insert({"day": [1], "details": ["["]})
    with pytest.raises(nyala.Error, match="no column"):
        table.scan("nyala:row_number")


def test_restarted_producer_inserts_once(cluster, connection, table_name):
    for sequences in ([1, 2], [2, 3]):
        writer = nyala.connect(cluster.directory).open_table(table_name).create_writer(7)
        for sequence in sequences:
            writer.insert(ROWS, sequence=sequence)
    assert count_rows(connection, table_name) == [(1, [1], 6)]


@pytest.mark.parametrize("extension", ["csv", "parquet"])
def test_import_appends_an_export(cluster, connection, table_name, tmp_path, extension):
    connection.execute(f"INSERT INTO {table_name} VALUES ('[1]', 1), ('[1]', 1)")
    path = tmp_path / f"rows.{extension}"
    cluster.run_command("export", table_name, path)
    names = (
        path.read_text().split()[0].split(",") if extension == "csv" else pq.read_schema(path).names
    )
    assert names == ["details", "day"]
    cluster.run_command("import", table_name, path, path)
    cluster.run_command("import", table_name, path, "--atomic")
    assert count_rows(connection, table_name) == [(1, [1], 8)]


def test_table_is_restored_alone(cluster, connection, table_name, tmp_path):
    range_query = f"SELECT * FROM nyala.list_range_partitions('{table_name}')"
    expected_ranges = try_statement(connection, range_query)
    connection.execute(f"INSERT INTO {table_name} VALUES ('[1]', 1), ('[1]', 1)")
    cluster.run_command("backup", tmp_path / "backup", table_name)
    connection.execute(f"DROP TABLE {table_name}")
    cluster.run_command("restore", tmp_path / "backup")
    connection.execute(f"ALTER TABLE {table_name} ADD note text")
    connection.execute(f"INSERT INTO {table_name} VALUES ('[1]', 1, 'new')")
    assert count_rows(connection, table_name) == [(1, [1], 3)]
    assert try_statement(connection, range_query) == expected_ranges


def test_rows_without_columns_are_restored(cluster, connection, tmp_path):
    name = f"table_{uuid.uuid4().hex}"
    connection.execute(f"CREATE TABLE {name} AS SELECT FROM generate_series(1, 70000)")
    cluster.run_command("backup", tmp_path / "backup", name)
    connection.execute(f"DROP TABLE {name}")
    cluster.run_command("restore", tmp_path / "backup")
    assert fetch_rows(connection, f"SELECT count(*) FROM {name}") == [(70000,)]
    connection.execute(f"DROP TABLE {name}")


def test_client_and_import_create_tables(cluster, connection, tmp_path):
    first_name, second_name = (f"table_{uuid.uuid4().hex}" for _ in range(2))
    nyala.connect(cluster.directory).create_table(first_name, pa.table(ROWS).schema).insert(ROWS)
    (tmp_path / "rows.csv").write_text("day,details\n1,[1]\n1,[1]\n")
    result = cluster.run_command("import", second_name, tmp_path / "rows.csv", "--create")
    assert "nyala:" not in result.stdout
    for name in (first_name, second_name):
        assert fetch_rows(connection, f"TABLE {name}") == [(1, "[1]")] * 2
        connection.execute(f"DROP TABLE {name}")

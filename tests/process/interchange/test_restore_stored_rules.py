"""A backup that precedes the gateways' correction of restored rules has the right sequence IDs."""

import json

import pytest
from process.interchange.table_helpers import (
    assert_rejected,
    create_table,
    make_table_name,
    read_rows,
)

MANIFEST_HEADER_BYTES = 16


def back_up_sequence_ids(cluster, directory):
    """Returns the ID of each table's sequence, or None if it is unconfirmed."""
    cluster.run_command("backup", directory, "--tables-only")
    manifest = json.loads((directory / "MANIFEST").read_bytes()[MANIFEST_HEADER_BYTES:])
    ids = {}
    for table in manifest["tables"]:
        [sequence] = table["definition"]["sql_rules"]["sequences"]
        is_unconfirmed = sequence["sequence_id"] in manifest["unconfirmed_sequence_ids"]
        ids[table["definition"]["name"]] = None if is_unconfirmed else sequence["sequence_id"]
    return ids


def test_restore_stores_the_ids_that_gateways_assign(create_cluster, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    with cluster.open_connection() as session:
        session.execute("""
            CREATE SEQUENCE numbers; CREATE SEQUENCE kept;
            CREATE TABLE quotes (code text PRIMARY KEY DEFAULT nextval('numbers'));
            CREATE TABLE invoices (code text PRIMARY KEY DEFAULT nextval('numbers'));
            CREATE TABLE offers (code text PRIMARY KEY DEFAULT nextval('kept'));
            ALTER SEQUENCE numbers OWNED BY invoices.code""")
        cluster.run_command("backup", tmp_path / "original", "--tables-only")
        session.execute("DROP TABLE quotes, invoices, offers")
    cluster.stop_nodes("gateway-0")
    cluster.run_command("restore", tmp_path / "original")
    predicted_ids = back_up_sequence_ids(cluster, tmp_path / "predicted")
    cluster.start_nodes("gateway-0")
    corrected_ids = back_up_sequence_ids(cluster, tmp_path / "corrected")
    assert all(corrected_ids.values())
    assert predicted_ids == corrected_ids | {"offers": None}


def test_defaults_that_override_a_domain_are_restored(cluster, connection, tmp_path):
    domain = make_table_name()
    connection.execute(f"CREATE DOMAIN {domain} AS int DEFAULT 7")
    columns = f"a {domain}, b {domain} DEFAULT NULL, c {domain} DEFAULT 1, d {domain} DEFAULT 2"
    table = create_table(connection, f"id int PRIMARY KEY, {columns}")
    connection.execute(f"ALTER TABLE {table} ADD e {domain}, ADD f {domain} DEFAULT NULL")
    connection.execute(
        f"ALTER TABLE {table} ALTER d SET DEFAULT NULL, ALTER e SET DEFAULT NULL, ADD g {domain}"
    )
    for key in range(3):
        connection.execute(f"INSERT INTO {table} VALUES ({key})")
        cluster.run_command("backup", tmp_path / str(key), table)
        connection.execute(f"DROP TABLE {table}")
        cluster.run_command("restore", tmp_path / str(key))
    assert read_rows(connection, table) == [f"({key},7,,1,,,,7)" for key in range(3)]


@pytest.mark.parametrize("definition", ["TYPE {} AS ENUM ('a')", "DOMAIN {} AS int"])
def test_a_type_with_the_name_of_a_sequence_is_rejected(cluster, connection, tmp_path, definition):
    table = create_table(connection, "id serial PRIMARY KEY")
    cluster.run_command("backup", tmp_path / "backup", table)
    connection.execute(f"DROP TABLE {table}; CREATE {definition.format(f'{table}_id_seq')}")
    assert_rejected(cluster, ["restore", tmp_path / "backup"], "a type has the name of sequence")

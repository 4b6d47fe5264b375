"""A backup that precedes the gateways' correction of restored rules has the right sequence IDs."""

import json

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

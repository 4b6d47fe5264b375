"""Until an upgrade is finalized, a manifest has no field that 0.6.0 would reject."""

import json
from pathlib import Path

import pytest
from compatibility.test_stored_cluster import create_stopped_cluster

pytestmark = pytest.mark.slow

MANIFEST_HEADER_BYTES = 16
# The fields of BackupManifest and of the messages that it contains.
FIELD_NAMES_PATH = Path(__file__).with_name("manifest-fields-0.6.0.txt")
STATEMENTS = """
    CREATE TABLE saved (id serial, day int, note varchar(5)) PARTITION BY RANGE (day)
    CREATE TABLE saved_part PARTITION OF saved FOR VALUES FROM (0) TO (9)
    INSERT INTO saved VALUES (1, 1, 'a')
    ALTER TABLE saved ALTER note TYPE varchar(9)
    TRUNCATE saved
    ALTER TABLE saved RENAME TO retired; CREATE TABLE saved (id int PRIMARY KEY, a int, b int)
    ALTER TABLE saved DROP a; ALTER TABLE saved RENAME b TO a
    CREATE TYPE saved_kind AS ENUM ('old'); ALTER TABLE saved ADD kind saved_kind
    ALTER TYPE saved_kind RENAME VALUE 'old' TO 'new'
"""


def test_manifest_has_only_fields_of_the_previous_release(
    network_namespace, create_cluster, tmp_path
):
    cluster = create_stopped_cluster(create_cluster, "0.6.0")
    cluster.start_cluster()
    session = cluster.open_connection()
    for statement in STATEMENTS.strip().splitlines():
        session.execute(statement)
    cluster.run_command("backup", tmp_path / "backup")
    field_names = set()
    text = (tmp_path / "backup/MANIFEST").read_bytes()[MANIFEST_HEADER_BYTES:]
    json.loads(text, object_hook=field_names.update)
    assert "sql_payload" in field_names
    assert field_names <= set(FIELD_NAMES_PATH.read_text().split())

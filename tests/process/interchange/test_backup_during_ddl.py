"""A backup has the definitions and the rows of one instant."""

import base64
import itertools
import json
import re
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pyarrow.parquet
import pytest

BACKUP_COUNT = 25
MANIFEST_HEADER_BYTES = 16
ROW_CHANGE = "UPDATE migration SET version = {0} WHERE id = 1"
VIEW_CHANGE = "CREATE OR REPLACE VIEW report AS SELECT {0} AS version"


def read_version_difference(directory):
    """Returns the version of the backup's view minus that of its row."""
    manifest = json.loads((directory / "MANIFEST").read_bytes()[MANIFEST_HEADER_BYTES:])
    statements = b"".join(
        base64.b64decode(entry.get("sql_payload", "")) for entry in manifest["ddl_log"]
    )
    view_version = int(re.findall(rb"SELECT (\d+) AS version", statements)[-1])
    return (
        view_version
        - pyarrow.parquet.read_table(directory / "table-1.parquet")["version"][0].as_py()
    )


@pytest.mark.parametrize(
    ("transactions", "allowed_differences"),
    [([f"{ROW_CHANGE}; {VIEW_CHANGE}"], {0}), ([ROW_CHANGE, VIEW_CHANGE], {-1, 0})],
    ids=["one transaction", "two transactions"],
)
def test_backup_pairs_rows_with_their_definitions(
    create_cluster, tmp_path, transactions, allowed_differences
):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute(f"""
        CREATE TABLE migration (id int PRIMARY KEY, version int);
        INSERT INTO migration VALUES (1, 0);
        {VIEW_CHANGE.format(0)}
    """)
    is_finished = Event()

    def run_migrations():
        for version in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count(1)):
            for transaction in transactions:
                session.execute(transaction.format(version))

    with ThreadPoolExecutor() as executor:
        migrations = executor.submit(run_migrations)
        try:
            for index in range(BACKUP_COUNT):
                cluster.run_command("backup", tmp_path / str(index))
                assert read_version_difference(tmp_path / str(index)) in allowed_differences
        finally:
            is_finished.set()
        migrations.result()

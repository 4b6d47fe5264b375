"""Writes a fixture of version 0.4.0 that was killed with transactions in its logs.

In tests/, with that version in NYALA_BUILD, and its package and support/ in PYTHONPATH:
`python -m compatibility.stored_transactions`.
"""

import tarfile
import tempfile
from pathlib import Path

import nyala
import pytest
from cluster_control import Cluster
from compatibility.stored_table import CLUSTER_OPTIONS, FIXTURE_DIRECTORY, NODE_NAMES

FIXTURE_NAME = "0.4.0-transactions"
TABLET_COUNTS = (1, 2)
ROW_COUNT = 200
# The rows are not staged, staged at the commit, and staged at once.
SMALL_SIZE, LARGE_SIZE, STAGED_SIZE = 1, 15_000, 90_000


def begin_increments(client, table, padding_size):
    transaction = client.create_transaction()
    rows = [{"id": key, "total": 1, "padding": "x" * padding_size} for key in range(ROW_COUNT)]
    transaction.upsert(table, rows, increment="total")
    return transaction


def write_transactions(client, table):
    """Commits two increments, and returns an open transaction with staged chunks."""
    for padding_size in (SMALL_SIZE, LARGE_SIZE):
        rejected = begin_increments(client, table, padding_size)
        rejected.insert(table, {"id": [0]})
        with pytest.raises(nyala.Error, match="rejected a row"):
            rejected.commit()
        begin_increments(client, table, padding_size).commit()
    return begin_increments(client, table, STAGED_SIZE)


def write_fixture():
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.start_cluster(**CLUSTER_OPTIONS)
        try:
            client = nyala.connect(cluster.directory)
            open_transactions = []
            for tablet_count in TABLET_COUNTS:
                cluster.open_connection().execute(
                    f"CREATE TABLE totals_{tablet_count} (id bigint PRIMARY KEY, total bigint, "
                    f"padding text) WITH (tablets = {tablet_count})"
                )
                table = client.open_table(f"totals_{tablet_count}")
                open_transactions.append(write_transactions(client, table))
            cluster.kill_nodes(*NODE_NAMES)
        finally:
            cluster.stop_cluster()
        with tarfile.open(FIXTURE_DIRECTORY / f"data-{FIXTURE_NAME}.tar.xz", "w:xz") as archive:
            for name in NODE_NAMES:
                archive.add(cluster.get_node(name)["data_directory"], name)


if __name__ == "__main__":
    write_fixture()

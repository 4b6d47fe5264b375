"""Records a backup, and the tables that are restored from it, as reads of a history."""

import dataclasses
import json
import time
from pathlib import Path

import pyarrow.parquet as pq
from cluster_control import Cluster

from history.record import Read
from history.schema import COLUMNS, MIN_KEY, PARTITIONED_KEY_BASE
from history.session import append_rows

_MANIFEST_HEADER_BYTES = 16
_PADDED_COLUMNS = [*COLUMNS, "padding"]


def back_up_table(cluster: Cluster, table: str, directory: Path) -> Read:
    """The files must hold the latest snapshot, at the timestamp that the manifest states."""
    read = Read("backup", "backup", time.monotonic_ns(), MIN_KEY, PARTITIONED_KEY_BASE)
    cluster.run_command("backup", directory, table)
    read.end = time.monotonic_ns()
    manifest = json.loads((directory / "MANIFEST").read_bytes()[_MANIFEST_HEADER_BYTES:])
    read.timestamp = int(manifest["snapshot_timestamp"])
    columns = pq.read_table(
        directory / manifest["tables"][0]["file_name"],
        columns=_PADDED_COLUMNS,
        filters=[("id", ">=", MIN_KEY)],
    )
    append_rows(read, zip(*columns.to_pydict().values(), strict=True))
    return read


def restore_table(cluster: Cluster, table: str, directory: Path, backup: Read) -> Read:
    """The restored `table` must hold the snapshot of `backup`."""
    cluster.run_command("restore", directory)
    read = dataclasses.replace(backup, method="restore", rows=[])
    with cluster.open_connection() as connection:
        query = f"SELECT {', '.join(_PADDED_COLUMNS)} FROM {table} WHERE id >= {MIN_KEY}"
        append_rows(read, connection.execute(query, binary=True))
    return read

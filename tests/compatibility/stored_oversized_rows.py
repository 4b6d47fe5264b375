"""Writes a fixture with backups of rows that ADD COLUMN took past 32 MiB in version 0.3.0.

In tests/: `PYTHONPATH=support python -m compatibility.stored_oversized_rows BUILD_OF_0_3_0`.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import cluster_control
from compatibility.stored_table import FIXTURE_DIRECTORY

FIXTURE_PATH = FIXTURE_DIRECTORY / "backups-0.3.0-oversized-rows.tar.xz"

# By backup: its tables, and the statements for each.
BACKUPS = {
    "long_values": (
        ["documents"],
        [
            "CREATE TABLE {} (id int PRIMARY KEY, a text NOT NULL, b bytea, token uuid)",
            "INSERT INTO {} VALUES (2, '', NULL, NULL)",
            "INSERT INTO {} VALUES "
            "(1, repeat('a', 16770000), repeat('b', 16770000)::bytea, gen_random_uuid())",
            "ALTER TABLE {} ADD c text DEFAULT repeat('c', 50000)",
        ],
    ),
    # Together, these defaults exceed the size of one catalog change.
    "long_defaults": (
        [f"t{index}" for index in range(4)],
        [
            "CREATE TABLE {} (id int PRIMARY KEY, a text, b text)",
            "INSERT INTO {} VALUES (1, repeat('a', 16000000), repeat('a', 16000000))",
            *(f"ALTER TABLE {{}} ADD {name} text DEFAULT repeat('x', 600000)" for name in "cdef"),
        ],
    ),
}


def restore_oversized_rows(cluster, backup_name):
    """Returns the names of the tables."""
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(cluster.scratch_directory, filter="data")
    cluster.run_command("restore", cluster.scratch_directory / backup_name)
    return BACKUPS[backup_name][0]


def write_fixture(build_directory):
    cluster_control.BUILD_DIRECTORY = Path(build_directory)
    with tempfile.TemporaryDirectory() as directory, tarfile.open(FIXTURE_PATH, "w:xz") as archive:
        cluster = cluster_control.Cluster(Path(directory, "cluster"))
        try:
            cluster.start_cluster(masters=1, tservers=1, memory_limit="2GiB")
            session = cluster.open_connection()
            for backup_name, (table_names, statements) in BACKUPS.items():
                for table_name in table_names:
                    for statement in statements:
                        session.execute(statement.format(table_name))
                cluster.run_command("backup", Path(directory, backup_name), *table_names)
                archive.add(Path(directory, backup_name), backup_name)
        finally:
            cluster.stop_cluster()


if __name__ == "__main__":
    write_fixture(*sys.argv[1:])

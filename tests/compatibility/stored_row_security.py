"""Writes fixtures with data and backups of version 0.4.0, whose definitions lack row security.

In tests/:
`PYTHONPATH=support NYALA_BUILD=BUILD_OF_0_4_0 python -m compatibility.stored_row_security`
"""

import tarfile
import tempfile
from pathlib import Path

import cluster_control
from compatibility.stored_table import CLUSTER_OPTIONS, FIXTURE_DIRECTORY, NODE_NAMES

FIXTURE_PATH = FIXTURE_DIRECTORY / "backups-0.4.0-row-security.tar.xz"

STATEMENTS = [
    "CREATE SCHEMA sales; CREATE TABLE plain {columns}; CREATE TABLE enabled {columns}",
    "alter table only (enabled) enable /* comment */ row level security",
    "CREATE POLICY even_ids ON enabled USING (id % 2 = 0)",
    "COMMENT ON TABLE plain IS 'ALTER TABLE plain ENABLE {security}'",
    "CREATE TABLE forced {columns}; ALTER TABLE forced ENABLE {security}, FORCE {security}",
    "CREATE TABLE disabled {columns}; ALTER TABLE disabled ENABLE {security}, FORCE {security}",
    "ALTER TABLE disabled DISABLE {security}, NO FORCE {security}",
    "CREATE TABLE reused {columns}",
    "DO $$ BEGIN EXECUTE 'ALTER TABLE re' || 'used ENABLE {security}'; END $$",
    "ALTER TABLE reused RENAME TO renamed; CREATE TABLE reused {columns}",
    "CREATE TABLE sales.plain {columns}; ALTER TABLE sales.plain ENABLE {security}",
    "CREATE TABLE sales.enabled {columns}",
    "SET LOCAL search_path = sales; ALTER TABLE enabled DISABLE {security}",
    "SET LOCAL search_path = sales; ALTER TABLE IF EXISTS forced DISABLE {security}",
    "CREATE TEMP TABLE forced (); ALTER TABLE forced DISABLE {security}; DROP TABLE forced",
]
# relrowsecurity and relforcerowsecurity.
EXPECTED_FLAGS = {
    "plain": (False, False),
    "enabled": (True, False),
    "forced": (True, True),
    "disabled": (False, False),
    "reused": (False, False),
    "renamed": (True, False),
    "sales.plain": (True, False),
    "sales.enabled": (False, False),
}


def write_backups(cluster, output_directory):
    session = cluster.open_connection()
    columns = "(id int PRIMARY KEY) WITH (tablets = 1)"
    for statement in STATEMENTS:
        session.execute(statement.format(columns=columns, security="ROW LEVEL SECURITY"))
    for table in EXPECTED_FLAGS:
        session.execute(f"INSERT INTO {table} VALUES (1)")
    cluster.run_command("backup", output_directory / "whole")
    cluster.run_command("backup", output_directory / "tables", "--tables-only")


def write_fixture():
    with tempfile.TemporaryDirectory() as directory:
        cluster = cluster_control.Cluster(Path(directory, "cluster"))
        try:
            cluster.start_cluster(**CLUSTER_OPTIONS)
            write_backups(cluster, Path(directory))
        finally:
            cluster.stop_cluster()
        with tarfile.open(FIXTURE_DIRECTORY / "data-0.4.0-row-security.tar.xz", "w:xz") as archive:
            for name in NODE_NAMES:
                archive.add(cluster.get_node(name)["data_directory"], name)
        with tarfile.open(FIXTURE_PATH, "w:xz") as archive:
            for name in ("whole", "tables"):
                archive.add(Path(directory, name), name)


if __name__ == "__main__":
    write_fixture()

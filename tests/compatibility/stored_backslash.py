"""Writes a fixture whose DDL log has one text that version 0.3.0 has parsed in two ways.

In tests/: `NYALA_BUILD=BUILD_OF_0_3_0 PYTHONPATH=support python -m compatibility.stored_backslash`.
"""

import tarfile
import tempfile
from pathlib import Path

from cluster_control import Cluster
from compatibility.stored_table import CLUSTER_OPTIONS, FIXTURE_DIRECTORY, NODE_NAMES

FIXTURE_NAME = "0.3.0-backslash"
QUERY = "SELECT view_1.path, view_2.path FROM view_1, view_2"
EXPECTED_ROW = ("C:\\new", "C:\new")


def write_fixture():
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.start_cluster(**CLUSTER_OPTIONS)
        try:
            session = cluster.open_connection()
            # PostgreSQL parses a query string before it runs the SET.
            for name in ["view_1", "view_2"]:
                session.execute(
                    "SET standard_conforming_strings = off;"
                    rf"CREATE VIEW {name} AS SELECT 'C:\new' AS path"
                )
            assert session.execute(QUERY).fetchone() == EXPECTED_ROW
        finally:
            cluster.stop_cluster()
        with tarfile.open(FIXTURE_DIRECTORY / f"data-{FIXTURE_NAME}.tar.xz", "w:xz") as archive:
            for name in NODE_NAMES:
                archive.add(cluster.get_node(name)["data_directory"], name)


if __name__ == "__main__":
    write_fixture()

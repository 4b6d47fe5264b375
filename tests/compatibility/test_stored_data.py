"""Data directories that earlier releases wrote must open, whole."""

import shutil
import tarfile

import pytest
from compatibility.stored_table import (
    CHANGES,
    CLUSTER_OPTIONS,
    CREATE_TABLE,
    FIXTURE_DIRECTORY,
    NODE_NAMES,
)
from interchange.table_helpers import assert_refused


@pytest.mark.parametrize("version", ["0.1.0"])
def test_every_stored_row_matches_a_heap_table(create_cluster, tmp_path, version):
    cluster = create_cluster(**CLUSTER_OPTIONS)
    cluster.stop_cluster()
    for name in NODE_NAMES:
        shutil.rmtree(cluster.directory / name)
    with tarfile.open(FIXTURE_DIRECTORY / f"data-{version}.tar.xz") as archive:
        archive.extractall(cluster.directory, filter="data")
    cluster.start_cluster()

    (tmp_path / "rows.csv").write_text("id,code,total\n1,c1,-1\n")
    assert_refused(cluster, ["import", "stored", tmp_path / "rows.csv"], "stored_total_check")

    with cluster.open_connection() as connection:
        actual_rows = connection.execute("SELECT * FROM stored_view ORDER BY id").fetchall()
        # The temporary table is PostgreSQL's own, and hides the stored one.
        for statement in [f"CREATE TEMPORARY {CREATE_TABLE}", *CHANGES]:
            connection.execute(statement)
        assert len(actual_rows) == 9091
        assert actual_rows == connection.execute("SELECT * FROM stored ORDER BY id").fetchall()

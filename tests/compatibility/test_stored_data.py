"""Data directories that earlier releases wrote must open, whole."""

import shutil
import struct
import tarfile

import nyala
import pytest
from cluster_control import wait_until
from compatibility.stored_table import (
    CHANGES,
    CLUSTER_OPTIONS,
    CREATE_GENERATED_TABLE,
    CREATE_TABLE,
    FIXTURE_DIRECTORY,
    GENERATED_ROWS,
    NODE_NAMES,
)
from faults.preload import CLOCK_OFFSET_SOURCE, preload_library
from process.interchange.table_helpers import assert_rejected


def extract_fixture(create_cluster, version):
    cluster = create_cluster(**CLUSTER_OPTIONS)
    cluster.stop_cluster()
    for name in NODE_NAMES:
        shutil.rmtree(cluster.directory / name)
    with tarfile.open(FIXTURE_DIRECTORY / f"data-{version}.tar.xz") as archive:
        archive.extractall(cluster.directory, filter="data")
    return cluster


def start_servers(cluster):
    # Until the server registers, routes have its stored port, which another cluster may use now.
    cluster.start_nodes("master-0", "tserver-0", wait=False)
    address = cluster.get_node("tserver-0")["address"]
    wait_until(lambda: address in cluster.run_command("status", "--json", check=False).stdout)


def start_servers_from_fixture(create_cluster, version):
    cluster = extract_fixture(create_cluster, version)
    start_servers(cluster)
    return cluster


def start_from_fixture(create_cluster, version):
    cluster = start_servers_from_fixture(create_cluster, version)
    cluster.start_cluster()
    return cluster


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_every_stored_row_matches_a_heap_table(create_cluster, tmp_path, version):
    cluster = start_from_fixture(create_cluster, version)
    (tmp_path / "rows.csv").write_text("id,code,total\n1,c1,-1\n")
    assert_rejected(cluster, ["import", "stored", tmp_path / "rows.csv"], "stored_total_check")

    with cluster.open_connection() as connection:
        actual_rows = connection.execute("SELECT * FROM stored_view ORDER BY id").fetchall()
        # The temporary table is PostgreSQL's own, and hides the stored one.
        for statement in [f"CREATE TEMPORARY {CREATE_TABLE}", *CHANGES]:
            connection.execute(statement)
        assert len(actual_rows) == 9091
        assert actual_rows == connection.execute("SELECT * FROM stored ORDER BY id").fetchall()


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_generated_keys_continue_above_the_stored_ones(create_cluster, version):
    query = "SELECT * FROM generated WHERE number IS NOT NULL ORDER BY id"
    with start_from_fixture(create_cluster, version).open_connection() as connection:
        actual_rows = connection.execute(query).fetchall()
        (new_id,) = connection.execute(
            "INSERT INTO generated DEFAULT VALUES RETURNING id"
        ).fetchone()
        connection.execute(f"CREATE TEMPORARY {CREATE_GENERATED_TABLE}")
        connection.execute(GENERATED_ROWS)
        assert new_id > len(actual_rows) == 2000
        assert actual_rows == connection.execute(query).fetchall()


@pytest.mark.parametrize("version", ["0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_a_prepared_transaction_that_the_master_committed_applies_once(create_cluster, version):
    expected_rows = [(key, key + 1000 * (key <= 4)) for key in range(1, 101)]
    expected_rows += [(key, -key) for key in range(101, 201)]
    with start_from_fixture(create_cluster, version).open_connection() as connection:
        assert connection.execute("SELECT * FROM ledger ORDER BY id").fetchall() == expected_rows
        assert connection.execute("DELETE FROM ledger WHERE id IN (1, 101)").rowcount == 2


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def test_the_first_snapshot_has_all_rows_although_the_clocks_are_years_behind(
    create_cluster, version
):
    cluster = extract_fixture(create_cluster, version)
    with preload_library(cluster, "#define OFFSET_MS (-1000 * 86400000L)" + CLOCK_OFFSET_SOURCE):
        cluster.start_nodes("tserver-0", wait=False)
    start_servers(cluster)
    table = nyala.connect(cluster.directory, timeout_seconds=120).open_table("stored")
    assert table.scan().read_all().num_rows == 9091
    assert not list(cluster.directory.glob("tserver-0/gateway-fence*"))


def test_the_first_start_upgrades_the_catalog_and_the_clock_upper_bound_files(
    create_cluster, tmp_path
):
    cluster = start_from_fixture(create_cluster, "0.2.0")
    paths = list(cluster.directory.glob("*/replicas-*/ceiling"))
    assert [struct.unpack_from("<Q", path.read_bytes()) for path in paths] == [(2,), (2,)]
    (tmp_path / "rows.csv").write_text("id\n1\n")
    command = ["import", "--create", "--key=id", "stored_view", tmp_path / "rows.csv"]
    assert_rejected(cluster, command, "belongs to a SQL view or sequence")

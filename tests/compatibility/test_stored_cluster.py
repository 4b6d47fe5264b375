"""The replicated cluster and the backup of each release give the answers of that release."""

import json
import shutil
import tarfile
import time

import pytest
from compatibility.stored_cluster import CLUSTER_OPTIONS, NODE_NAMES, read_answer
from compatibility.stored_table import FIXTURE_DIRECTORY
from faults.preload import CLOCK_OFFSET_SOURCE, preload_library
from sql.ddl.test_catalog_checkpoints import read_logs
from sql.statements import execute_statements, try_statement

VERSIONS = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"]


def extract_fixture(version, directory):
    with tarfile.open(FIXTURE_DIRECTORY / f"cluster-{version}.tar.xz") as archive:
        archive.extractall(directory, filter="data")


def create_stopped_cluster(create_cluster, version):
    cluster = create_cluster(**CLUSTER_OPTIONS)
    cluster.stop_cluster()
    extract_fixture(version, cluster.scratch_directory)
    for name in NODE_NAMES:
        shutil.rmtree(cluster.directory / name)
        shutil.move(cluster.scratch_directory / name, cluster.directory)
    return cluster


def assert_stored_answers(cluster):
    expected_answers = json.loads((cluster.scratch_directory / "answers.json").read_text())
    assert expected_answers["TABLE stored"][0] == 9091
    with cluster.open_connection() as session:
        answers = {query: read_answer(session, query) for query in expected_answers}
    assert answers == expected_answers


def assert_stored_tombstones(session):
    insert = "INSERT INTO trucks VALUES (1, {0}), (2, {0})"
    assert try_statement(session, insert.format(5)) == "INSERT 0 0"
    assert try_statement(session, insert.format(6)) == "INSERT 0 2"


@pytest.mark.parametrize("version", VERSIONS)
def test_killed_cluster_opens_and_survives_a_split_and_a_crash(
    network_namespace, create_cluster, version
):
    cluster = create_stopped_cluster(create_cluster, version)
    cluster.start_cluster()
    assert_stored_answers(cluster)
    cluster.run_command("check", "--timeout=300")

    execute_statements(
        cluster.open_connection(),
        "CREATE INDEX ON stored (total)",
        "UPDATE stored SET total = total + 1",
        "UPDATE stored SET total = total - 1",
    )
    cluster.run_command("split", "stored", 4)
    cluster.restart_nodes(*cluster.list_node_names())
    assert_stored_answers(cluster)
    cluster.run_command("check", "--timeout=300")


@pytest.mark.parametrize("version", VERSIONS)
def test_backup_restores_every_value(create_cluster, version):
    cluster = create_cluster(masters=1, tservers=1)
    extract_fixture(version, cluster.scratch_directory)
    cluster.run_command("restore", cluster.scratch_directory / "backup")
    assert_stored_answers(cluster)
    if version in ("0.5.0", "0.6.0"):
        assert_stored_tombstones(cluster.open_connection())


@pytest.mark.parametrize("version", ["0.5.0", "0.6.0"])
def test_consumers_tombstones_and_hidden_keys_continue(network_namespace, create_cluster, version):
    cluster = create_stopped_cluster(create_cluster, version)
    # The clocks continue at the fixture's time, so that the consumer has not expired.
    offset_seconds = (cluster.scratch_directory / "answers.json").stat().st_mtime - time.time()
    definition = f"#define OFFSET_MS ({round(offset_seconds * 1000)}L)"
    with preload_library(cluster, definition + CLOCK_OFFSET_SOURCE):
        cluster.start_cluster()
    session = cluster.open_connection()
    changes = """SELECT change, (data).* FROM nyala.open_change_batch('stock', 'warehouse'),
        nyala.read_changes(NULL::stock, since, until) ORDER BY 2"""
    assert try_statement(session, changes) == [("delete", 1, 1), ("upsert", 2, 20)]
    assert_stored_tombstones(session)
    session.execute("INSERT INTO visits TABLE visits")
    assert try_statement(session, "SELECT count(*) FROM visits") == [(166,)]
    assert "rejected the catalog checkpoint" not in read_logs(cluster, "gateway-0")

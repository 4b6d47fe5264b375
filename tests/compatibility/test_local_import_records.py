"""Before cluster version 7, a local record lets an import without a key be repeated."""

import contextlib
import os
import signal
import subprocess

import pandas as pd
import pytest
from cluster_control import BUILD_DIRECTORY
from compatibility.test_stored_cluster import create_stopped_cluster
from process.interchange.conftest import write_file  # noqa: F401
from process.interchange.table_helpers import assert_rejected, create_table, read_rows
from process.interchange.test_import_without_key import STOP_ROWS, STOPS

pytestmark = pytest.mark.slow


@pytest.fixture
def cluster(network_namespace, create_cluster):
    old_cluster = create_stopped_cluster(create_cluster, "0.6.0")
    old_cluster.start_cluster()
    return old_cluster


@pytest.fixture(autouse=True)
def state_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    return tmp_path / "state"


@pytest.mark.parametrize("options", [[], ["--no-atomic"]])
@pytest.mark.parametrize("extension", ["csv", "parquet"])
def test_a_killed_import_can_be_repeated(cluster, connection, tmp_path, options, extension):
    row_count = 500_000
    table, path = create_table(connection, "id bigint"), tmp_path / f"rows.{extension}"
    frame = pd.DataFrame({"id": range(row_count)})
    frame.to_csv(path, index=False) if extension == "csv" else frame.to_parquet(path, index=False)
    arguments = ["import", table, path, path, *options]
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    count_query = f"SELECT count(*), count(DISTINCT id) FROM {table}"
    with subprocess.Popen(command) as process:
        while process.poll() is None and not connection.execute(count_query).fetchone()[0]:
            pass
        process.kill()
    if not options:
        assert connection.execute(count_query).fetchone() == (2 * row_count, row_count)
    # Only an import that has ended leaves no record.
    if os.listdir(tmp_path / "state/nyala/imports"):
        assert "repeats an unfinished import" in cluster.run_command(*arguments).stderr
    assert connection.execute(count_query).fetchone() == (2 * row_count, row_count)
    cluster.run_command(*arguments)
    assert connection.execute(count_query).fetchone() == (4 * row_count, row_count)


def test_a_repetition_beside_a_suspended_run_is_rejected(
    cluster, connection, tmp_path, state_directory
):
    row_count = 1_000_000
    table, path = create_table(connection, "id int"), tmp_path / "rows.csv"
    pd.DataFrame({"id": range(row_count)}).to_csv(path, index=False)
    arguments = ["import", table, path, "--no-atomic"]
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    count_query = f"SELECT count(*) FROM {table}"
    # Only an import that has ended leaves no record.
    while not any(state_directory.glob("nyala/imports/*")):
        connection.execute(f"TRUNCATE {table}")
        with subprocess.Popen(command) as process:
            while process.poll() is None and not connection.execute(count_query).fetchone()[0]:
                pass
            process.send_signal(signal.SIGSTOP)
            try:
                if process.returncode is None:
                    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                if any(state_directory.glob("nyala/imports/*")):
                    assert_rejected(cluster, arguments, "is running or suspended")
            finally:
                process.kill()
        assert process.returncode <= 0
    cluster.run_command(*arguments)
    assert connection.execute(count_query).fetchone() == (row_count,)
    assert not any(state_directory.glob("nyala/imports/*"))


def test_a_repetition_after_a_rewrite_is_rejected(cluster, connection, tmp_path, state_directory):
    row_count = 1_000_000
    table, path = create_table(connection, "id int"), tmp_path / "rows.csv"
    pd.DataFrame({"id": range(row_count)}).to_csv(path, index=False)
    arguments = ["import", table, path, "--no-atomic"]
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    count_query = f"SELECT count(*) FROM {table}"
    # Only an import that has ended leaves no record.
    while not any(state_directory.glob("nyala/imports/*")):
        connection.execute(f"TRUNCATE {table}")
        with subprocess.Popen(command) as process:
            while process.poll() is None and not connection.execute(count_query).fetchone()[0]:
                pass
            process.kill()
        assert process.returncode <= 0
    connection.execute(f"ALTER TABLE {table} ALTER id TYPE bigint")
    assert_rejected(cluster, arguments, "was rewritten after an unfinished import")
    connection.execute(f"TRUNCATE {table}")
    cluster.run_command(*arguments)
    assert connection.execute(count_query).fetchone() == (row_count,)


def test_a_commit_of_unknown_outcome_is_not_repeated_after_a_rewrite(
    cluster, connection, tmp_path, state_directory
):
    row_count = 200_000
    table, path = create_table(connection, "id int"), tmp_path / "rows.csv"
    pd.DataFrame({"id": range(row_count)}).to_csv(path, index=False)
    arguments = ["import", table, path]
    command = [BUILD_DIRECTORY / "bin" / "nyala", *arguments, "--dir", cluster.directory]
    # A hard link keeps the record as an import leaves it that is killed just after its commit.
    link_path = tmp_path / "record"
    while not link_path.exists():
        connection.execute(f"TRUNCATE {table}")
        with subprocess.Popen(command) as process:
            while process.poll() is None and not link_path.exists():
                for record_path in state_directory.glob("nyala/imports/*"):
                    with contextlib.suppress(FileNotFoundError):
                        link_path.hardlink_to(record_path)
        assert process.returncode == 0
    link_path.rename(record_path)
    connection.execute(f"ALTER TABLE {table} ALTER id TYPE bigint")
    assert_rejected(cluster, arguments, "was rewritten after an unfinished import")
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (row_count,)


def test_a_commit_that_a_rewrite_has_failed_can_be_repeated(
    cluster, connection, tmp_path, state_directory
):
    row_count = 500_000
    path = tmp_path / "rows.csv"
    pd.DataFrame({"id": range(row_count)}).to_csv(path, index=False)
    # An import that commits before the pause succeeds, and leaves no record.
    while not any(state_directory.glob("nyala/imports/*")):
        table = create_table(connection, "id int")
        connection.execute(f"INSERT INTO {table} VALUES (-1)")
        command = [BUILD_DIRECTORY / "bin" / "nyala", "import", table, path]
        with subprocess.Popen([*command, "--dir", cluster.directory]) as process:
            while process.poll() is None and not any(state_directory.glob("nyala/imports/*")):
                pass
            process.send_signal(signal.SIGSTOP)
            try:
                connection.execute(f"ALTER TABLE {table} ALTER id TYPE bigint")
            finally:
                process.send_signal(signal.SIGCONT)
    cluster.run_command("import", table, path)
    assert connection.execute(f"SELECT count(*) FROM {table}").fetchone() == (row_count + 1,)


def test_an_import_needs_no_state_directory(cluster, connection, write_file, state_directory):  # noqa: F811
    state_directory.touch()
    table = create_table(connection, "id int, city text")
    result = cluster.run_command("import", table, write_file("rows.csv", STOPS))
    assert "will not be recognized" in result.stderr
    assert read_rows(connection, table) == STOP_ROWS

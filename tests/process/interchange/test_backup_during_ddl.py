"""A backup has the definitions and the rows of one instant."""

import base64
import itertools
import json
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import nyala
import pyarrow.parquet
import pytest
from backup_files import list_snapshots, read_last_manifest
from cluster_control import BUILD_DIRECTORY, wait_until
from sql.statements import try_statement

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


def pause_backup_in_first_table(cluster, parent_directory, *arguments):
    """Returns the stopped process and its directory."""
    for attempt in itertools.count():
        directory = parent_directory / str(attempt)
        command = [BUILD_DIRECTORY / "bin/nyala", "backup", "--dir", cluster.directory, directory]
        command += ["--jobs", "1", *arguments]
        process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        while process.poll() is None and not any(directory.glob("table-*")):
            pass
        process.send_signal(signal.SIGSTOP)
        if process.returncode is None:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        if [path.name[:7] for path in directory.glob("table-*")] == ["table-1"]:
            return process, directory
        process.kill()
        process.communicate()


@pytest.mark.parametrize(("duration", "action"), [("0s", "restarts"), ("1d", "continues")])
def test_ddl_that_removes_rows_moves_a_backup_to_a_new_snapshot(
    create_cluster, tmp_path, duration, action
):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    definition = "(id int PRIMARY KEY, note text, size int) PARTITION BY RANGE (id)"
    for name, row_count in [("archive", 100_000), ("events", 2)]:
        session.execute(f"CREATE TABLE {name} {definition}")
        session.execute(f"SELECT nyala.add_range_partition('{name}', 1, 2)")
        session.execute(f"SELECT nyala.add_range_partition('{name}', 2, 1000000)")
        session.execute(f"INSERT INTO {name} SELECT generate_series(1, {row_count}), 'x', 5")
    for index, (statement, expected_rows) in enumerate(
        [
            (
                "SELECT nyala.drop_range_partition('events', 1, 2)",
                [{"id": 2, "note": "x", "size": 5}],
            ),
            ("ALTER TABLE events DROP size", [{"id": 2, "note": "x"}]),
            ("TRUNCATE events", []),
            ("DROP TABLE events", None),
        ]
    ):
        process, directory = pause_backup_in_first_table(
            cluster, tmp_path / str(index), "--hold-history", duration
        )
        try:
            session.execute(statement)
        finally:
            process.send_signal(signal.SIGCONT)
        _, messages = process.communicate()
        assert (process.returncode, action in messages) == (0, True), messages
        assert pyarrow.parquet.read_metadata(directory / "table-1.parquet").num_rows == 100_000
        assert not list(directory.glob("point-*/*-1-*"))
        [snapshot] = list_snapshots(directory)
        assert len(read_last_manifest(directory)["tables"]) == (1 if expected_rows is None else 2)
        for name in ["archive"] if expected_rows is None else ["archive", "events"]:
            cluster.run_command("restore", directory, name, "--at", snapshot, "--as", "restored")
            rows = nyala.connect(cluster.directory).open_table("restored").scan().read_all()
            assert rows.to_pylist() == expected_rows if name == "events" else len(rows) == 100_000
            wait_until(lambda: try_statement(session, "DROP TABLE restored") == "DROP TABLE")

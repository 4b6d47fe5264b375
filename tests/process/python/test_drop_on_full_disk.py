"""A table is removed while other writes wait behind a commit that a full disk has stalled."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count

import nyala
import pytest
from cluster_control import poll_until
from process.python.test_full_disks import fill_disk_during_commit

WRITER_COUNT = 8


@contextmanager
def run_writers(cluster, write_row):
    stop_event = threading.Event()

    def write_rows(key):
        client = nyala.connect(cluster.directory, timeout_seconds=10)
        tables = [client.open_table(name) for name in ("files", "images")]
        sequences = count(1)
        while not stop_event.is_set():
            with suppress(nyala.Error):
                write_row(client, tables, key, next(sequences))

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        results = executor.map(write_rows, range(1, WRITER_COUNT + 1))
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def remove_table_during_commit(create_cluster, statement, write_row, stalled_table, timeout):
    """Returns True if `statement` deletes the tablet of `files` within `timeout` seconds."""
    cluster = create_cluster(
        "--master-flag=--replication-factor=1", masters=1, tservers=1, memory_limit="256MiB"
    )
    session = cluster.open_connection(options="-c statement_timeout=90s")
    # The deletion of another tablet would free space.
    definition = "(id bigint PRIMARY KEY, contents bytea) WITH (tablets = 1)"
    session.execute(f"CREATE TABLE files {definition}")
    session.execute("INSERT INTO files VALUES (0)")
    directories = [path.parent for path in (cluster.directory / "tserver-0").rglob("*.flush")]
    assert directories
    session.execute(f"CREATE TABLE images {definition}")
    with (
        run_writers(cluster, write_row),
        fill_disk_during_commit(cluster, stalled_table) as filler_path,
    ):
        session.execute(statement)
        is_removed = poll_until(lambda: not any(map(os.path.exists, directories)), timeout)
        filler_path.unlink()
    return bool(is_removed)


def write_as_producer(client, tables, key, sequence):
    tables[0].create_writer(key).upsert({"id": [-key], "contents": [b""]}, sequence=sequence)


@pytest.mark.usefixtures("mount_namespace")
@pytest.mark.parametrize("statement", ["DROP TABLE files", "TRUNCATE files"])
def test_a_removal_frees_space_behind_the_write_of_a_producer(create_cluster, statement):
    assert remove_table_during_commit(
        create_cluster, statement, write_as_producer, "files", timeout=90
    )

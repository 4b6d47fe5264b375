"""Full disks that still block reads and DROP TABLE. See journal/bug-limits-of-full-disks.md."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import nyala
import psycopg
import pytest
from cluster_control import poll_until, wait_until
from faults.disks import fill_disk, mount_small_disks
from known_bugs.marks import assert_equal, timing_dependent_bug
from python.test_full_disks import create_single_server_cluster

pytestmark = pytest.mark.usefixtures("mount_namespace")


@timing_dependent_bug
def test_restarts_on_a_full_disk_do_not_exhaust_the_wal_reserve(create_cluster):
    cluster = create_single_server_cluster(create_cluster)
    # Each start logs an election of each tablet. With few tablets, it takes hundreds of restarts.
    cluster.open_connection().execute(
        "CREATE TABLE wide (id int PRIMARY KEY) WITH (tablets = 1000)"
    )
    with mount_small_disks(cluster, "100m", "tserver-0"):
        files = nyala.connect(cluster.directory, timeout_seconds=5).open_table("files")
        files.upsert({"id": [1]})
        for restart_count in range(1, 101):
            cluster.kill_nodes("tserver-0")
            fill_disk(cluster.directory / "tserver-0")
            cluster.start_nodes("tserver-0", wait=False)
            try:
                row_count = files.scan().read_all().num_rows
            except nyala.Error as error:
                row_count = f"restart_count={restart_count}: {error}"
            assert_equal(1, row_count)


@timing_dependent_bug
def test_a_drop_frees_a_disk_that_filled_while_a_commit_was_executing(create_cluster):
    cluster = create_single_server_cluster(create_cluster)
    data_directory = cluster.directory / "tserver-0"
    with mount_small_disks(cluster, "1400m", "tserver-0"), ThreadPoolExecutor() as executor:
        client = nyala.connect(cluster.directory, timeout_seconds=5)
        files = client.open_table("files")

        def has_flushed_rows():
            with suppress(FileNotFoundError):
                return any(
                    path.stat().st_size > 1 << 20 for path in data_directory.rglob("*.flush")
                )

        def fill_disk_at_first_flush():
            wait_until(has_flushed_rows, timeout=20)
            cluster.pause_nodes("tserver-0")
            with open(data_directory / "filler", "wb") as filler, suppress(OSError):
                for offset in range(0, 1400 << 20, 1 << 20):
                    os.posix_fallocate(filler.fileno(), offset, 1 << 20)
            cluster.resume_nodes("tserver-0")

        with suppress(nyala.Error), client.create_transaction() as transaction:
            for first_id in range(0, 300_000, 1000):
                ids = range(first_id, first_id + 1000)
                transaction.upsert(files, {"id": ids, "contents": [os.urandom(1000) for _ in ids]})
            filling = executor.submit(fill_disk_at_first_flush)
        filling.result()
        session = cluster.open_connection(options="-c statement_timeout=3s")
        with suppress(psycopg.errors.StatementCompletionUnknown):
            session.execute("DROP TABLE files")
        assert_equal(True, poll_until(lambda: not any(data_directory.rglob("*.flush")), timeout=5))

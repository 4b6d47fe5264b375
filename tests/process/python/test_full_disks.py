"""Tablet servers on small file systems."""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import cycle

import nyala
import psycopg
import pytest
from cluster_control import poll_until, wait_until
from faults.disks import fill_disk, mount_small_disks
from faults.memory import assert_nodes_within
from sql.statements import try_statement

pytestmark = pytest.mark.usefixtures("mount_namespace")


def create_single_server_cluster(create_cluster):
    cluster = create_cluster(
        "--master-flag=--replication-factor=1", masters=1, tservers=1, memory_limit="256MiB"
    )
    cluster.open_connection().execute("CREATE TABLE files (id bigint PRIMARY KEY, contents bytea)")
    return cluster


# 200 MB fit in the WAL and the staging files, but not also in the table. 500 MB cannot be staged.
@pytest.mark.parametrize("row_count", [200_000, 500_000])
def test_a_transaction_that_does_not_fit_leaves_the_disk_usable(create_cluster, row_count):
    cluster = create_single_server_cluster(create_cluster)
    with mount_small_disks(cluster, "560m", "tserver-0"):
        client = nyala.connect(cluster.directory, timeout_seconds=10)
        files = client.open_table("files")
        with (
            pytest.raises(nyala.Error, match="lack the disk space"),
            client.create_transaction() as transaction,
        ):
            for first_id in range(0, row_count, 1000):
                ids = range(first_id, first_id + 1000)
                transaction.upsert(files, {"id": ids, "contents": [os.urandom(1000) for _ in ids]})

        session = cluster.open_connection()
        session.execute("INSERT INTO files VALUES (-1)")
        assert session.execute("SELECT count(*) FROM files").fetchone() == (1,)


def has_large_file(cluster, pattern):
    while True:
        with suppress(FileNotFoundError):
            paths = (cluster.directory / "tserver-0").rglob(pattern)
            return any(path.stat().st_size > 1 << 20 for path in paths)


@contextmanager
def fill_disk_during_commit(cluster, *table_names):
    """Fills the disk while a commit of 300 MB, which the tables share, is executing."""
    filler_path = cluster.directory / "tserver-0" / "filler"

    def commit_rows():
        client = nyala.connect(cluster.directory)
        tables = cycle([client.open_table(name) for name in table_names])
        with suppress(nyala.Error), client.create_transaction() as transaction:
            for first_id, table in zip(range(0, 300_000, 1000), tables, strict=False):
                ids = range(first_id, first_id + 1000)
                transaction.upsert(table, {"id": ids, "contents": [os.urandom(1000) for _ in ids]})

    with mount_small_disks(cluster, "1400m", "tserver-0"), ThreadPoolExecutor() as executor:
        commit = executor.submit(commit_rows)
        wait_until(lambda: has_large_file(cluster, "*.flush"))
        cluster.pause_nodes("tserver-0")
        with open(filler_path, "wb") as filler, suppress(OSError):
            for offset in range(0, 1400 << 20, 1 << 20):
                os.posix_fallocate(filler.fileno(), offset, 1 << 20)
        cluster.resume_nodes("tserver-0")
        yield filler_path
        commit.result()


def test_a_drop_frees_a_disk_that_filled_while_a_commit_was_executing(create_cluster):
    cluster = create_single_server_cluster(create_cluster)
    session = cluster.open_connection(options="-c statement_timeout=90s")
    session.execute("CREATE TABLE owners (id int PRIMARY KEY)")
    with fill_disk_during_commit(cluster, "files"):
        assert session.execute("SELECT count(*) FROM owners").fetchone() == (0,)
        session.execute("DROP TABLE files")
        wait_until(
            lambda: not any(has_large_file(cluster, pattern) for pattern in ("*.flush", "staged-*"))
        )
        session.execute("INSERT INTO owners SELECT generate_series(1, 100)")


def test_a_table_that_is_created_as_the_disk_fills_blocks_no_read(create_cluster):
    cluster = create_single_server_cluster(create_cluster)
    with mount_small_disks(cluster, "50m", "tserver-0"):
        session = cluster.open_connection(options="-c statement_timeout=5s")
        session.execute("INSERT INTO files VALUES (1)")
        # The pause stands for the time until the next heartbeat.
        cluster.pause_nodes("tserver-0")
        fill_disk(cluster.directory / "tserver-0")
        try_statement(session, "CREATE TABLE late (id int PRIMARY KEY)")
        cluster.resume_nodes("tserver-0")
        session.execute("SET statement_timeout = '60s'")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert session.execute("SELECT id FROM files").fetchall() == [(1,)]


@pytest.mark.parametrize("table_names", [["files", *3 * ["images"]], [*3 * ["images"], "files"]])
def test_a_drop_frees_space_while_a_commit_on_two_tables_is_stalled(create_cluster, table_names):
    cluster = create_single_server_cluster(create_cluster)
    session = cluster.open_connection(options="-c statement_timeout=90s")
    directories = [path.parent for path in (cluster.directory / "tserver-0").rglob("*.flush")]
    assert directories
    session.execute("CREATE TABLE images (id bigint PRIMARY KEY, contents bytea)")
    with fill_disk_during_commit(cluster, *table_names) as filler_path:
        session.execute("DROP TABLE files")
        is_removed = poll_until(lambda: not any(map(os.path.exists, directories)), timeout=60)
        filler_path.unlink()
        assert is_removed
        assert session.execute("SELECT count(*) FROM images").fetchone() == (225_000,)


@pytest.mark.parametrize(("tablet_count", "is_compressible"), [(1, True), (1, False), (4, False)])
def test_a_follower_frees_the_chunks_of_an_aborted_transaction_that_did_not_fit(
    create_cluster, tablet_count, is_compressible
):
    cluster = create_cluster(masters=1, tservers=3, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE files (id bigint PRIMARY KEY, contents bytea) "
        f"WITH (tablets = {tablet_count})"
    )
    session.execute("INSERT INTO files VALUES (1)")
    directory = cluster.directory / "tserver-2"
    make_contents = bytes if is_compressible else os.urandom

    def insert_rows():
        with session.cursor().copy("COPY files FROM STDIN") as copy:
            for key in range(20_000, 0, -1):
                copy.write_row((key, make_contents(10_000)))

    with mount_small_disks(cluster, "500m", "tserver-2"):
        fill_disk(directory, free_bytes=100 << 20)
        with pytest.raises(psycopg.errors.UniqueViolation):
            insert_rows()
        wait_until(lambda: not any(directory.rglob("staged-*")))
        cluster.kill_nodes("tserver-0")
        session.execute("INSERT INTO files SELECT generate_series(2, 100)")
        assert session.execute("SELECT count(*) FROM files").fetchone() == (100,)


def test_a_backup_reads_from_a_full_disk(create_cluster):
    cluster = create_single_server_cluster(create_cluster)
    with mount_small_disks(cluster, "50m", "tserver-0"):
        cluster.open_connection().execute("INSERT INTO files SELECT generate_series(1, 1000)")
        files = nyala.connect(cluster.directory, timeout_seconds=10).open_table("files")
        fill_disk(cluster.directory / "tserver-0")
        with pytest.raises(nyala.Error, match="DISK_FULL"):
            for _ in range(10_000):
                files.upsert({"id": [1]})
        cluster.run_command("backup", cluster.scratch_directory / "backup")


def test_a_schema_change_applies_after_leases_have_used_their_share_of_the_wal(create_cluster):
    cluster = create_single_server_cluster(create_cluster)
    with mount_small_disks(cluster, "50m", "tserver-0"):
        files = nyala.connect(cluster.directory, timeout_seconds=5).open_table("files")
        session = cluster.open_connection(options="-c statement_timeout=60s")
        session.execute("INSERT INTO files VALUES (1)")
        fill_disk(cluster.directory / "tserver-0")
        with pytest.raises(nyala.Error, match="DISK_FULL"):
            for _ in range(20_000):
                with files.hold_snapshot():
                    pass
        session.execute("ALTER TABLE files ADD size int")
        assert session.execute("SELECT id, size FROM files").fetchall() == [(1, None)]


def wait_for_equal_replicas(cluster):
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0, timeout=300)


@contextmanager
def fill_follower_disk_with_chunks(create_cluster):
    """tserver-2 catches up on 600 MB of rows, which fit in its WAL but not in its staging files."""
    cluster = create_cluster(masters=1, tservers=3, memory_limit="256MiB")
    session = cluster.open_connection(options="-c nyala.commit_timeout=240s")
    session.execute("CREATE TABLE documents (id bigint PRIMARY KEY, body text) WITH (tablets = 2)")
    wait_for_equal_replicas(cluster)
    directory = cluster.directory / "tserver-2"
    with mount_small_disks(cluster, "1400m", "tserver-2"):
        cluster.stop_nodes("tserver-2")
        fill_disk(directory, free_bytes=100 << 20)
        session.execute(
            "INSERT INTO documents SELECT id, rpad(md5(id::text), 1000, ' delivered')"
            " FROM generate_series(1, 600000) id"
        )
        cluster.start_nodes("tserver-2", wait=False)
        wait_until(lambda: shutil.disk_usage(directory).free < 1 << 20)
        poll_until(lambda: cluster.read_peak_resident_bytes("tserver-2") > 256 << 20, timeout=10)
        yield cluster, session
        assert_nodes_within(cluster, 256, "tserver-2")


def test_unwritten_chunks_wait_for_disk_space(create_cluster):
    with fill_follower_disk_with_chunks(create_cluster) as (cluster, _):
        (cluster.directory / "tserver-2" / "filler").unlink()
        wait_for_equal_replicas(cluster)


def test_a_drop_frees_the_disk_while_chunks_wait(create_cluster):
    with fill_follower_disk_with_chunks(create_cluster) as (cluster, session):
        session.execute("DROP TABLE documents")
        wait_until(lambda: not any((cluster.directory / "tserver-2").rglob("staged-*")))


def test_a_leader_without_space_for_chunks_does_not_block_the_commit(create_cluster):
    cluster = create_cluster(masters=1, tservers=3, memory_limit="256MiB")
    with mount_small_disks(cluster, "500m", "tserver-2"):
        session = cluster.open_connection(options="-c nyala.commit_timeout=120s")
        # Each server leads one tablet.
        session.execute("CREATE TABLE notes (id bigint PRIMARY KEY, body text) WITH (tablets = 3)")
        wait_for_equal_replicas(cluster)
        fill_disk(cluster.directory / "tserver-2", free_bytes=100 << 20)
        session.execute(
            "INSERT INTO notes SELECT id, rpad('', 1000, 'x') FROM generate_series(1, 200000) id"
        )
        assert session.execute("SELECT count(*) FROM notes").fetchone() == (200_000,)

"""After one large write on full disks, scans of the table hang, and DROP TABLE frees no space.

journal/bug-write-awaiting-space-blocks-scans-and-drop.md has the cause.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import nyala
import pytest
from cluster_control import poll_until
from faults.disks import fill_disk, mount_small_disks
from known_bugs.marks import assert_equal, timing_dependent_bug

SERVERS = ("tserver-0", "tserver-1", "tserver-2")


def open_table(cluster):
    return nyala.connect(cluster.directory, timeout_seconds=5).open_table("t")


def write_until_refused(table, row_id):
    try:
        while True:
            table.upsert({"id": [row_id], "payload": [os.urandom(10 << 20)]})
    except nyala.Error:
        pass


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_write_awaiting_space_blocks_scans_and_drop(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1)
    with mount_small_disks(cluster, "300m", *SERVERS):
        session = cluster.open_connection(options="-c statement_timeout=30s")
        session.execute(
            "CREATE TABLE t (id bigint PRIMARY KEY, payload bytea) WITH (history_window = '1s')"
        )
        table = open_table(cluster)
        for first_id in range(0, 4000, 100):
            ids = list(range(first_id, first_id + 100))
            table.upsert({"id": ids, "payload": [os.urandom(1000) for _ in ids]})
        flush_pattern = "tserver-*/replicas-*/replicas/*/*.flush"
        poll_until(
            lambda: (
                sum(path.stat().st_size for path in cluster.directory.glob(flush_pattern)) > 12e6
            ),
            10,
        )
        for name in SERVERS:
            fill_disk(cluster.directory / name)

        pool = ThreadPoolExecutor(9)
        tables = [open_table(cluster) for _ in range(8)]
        list(pool.map(write_until_refused, tables, range(8)))

        scan = pool.submit(lambda: table.scan(["id"]).read_all().num_rows)
        scan_result = (
            (scan.exception() or scan.result())
            if poll_until(scan.done, 40)
            else "no result after 40 s"
        )
        session.execute("DROP TABLE t")

        def get_free_bytes():
            return [shutil.disk_usage(cluster.directory / name).free for name in SERVERS]

        def has_no_replica():
            return not list(cluster.directory.glob("tserver-*/replicas-*/replicas/*"))

        are_files_removed = bool(poll_until(has_no_replica, 30))
        print(f"free_bytes={get_free_bytes()}")
        assert_equal(
            {"scanned_rows": 4000, "are_files_removed": True},
            {"scanned_rows": scan_result, "are_files_removed": are_files_removed},
        )

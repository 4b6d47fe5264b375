"""After about four restarts on a full disk, a server no longer starts, so reads and DROP TABLE stop
working.

journal/bug-restarts-on-full-disk-exhaust-wal.md has the cause.
"""

import time

import nyala
import psycopg
import pytest
from cluster_control import poll_until
from faults.disks import fill_disk, mount_small_disks
from known_bugs.marks import assert_equal, timing_dependent_bug

SERVERS = ("tserver-0", "tserver-1", "tserver-2")


def read_row(cluster):
    with cluster.open_connection(options="-c statement_timeout=20s") as session:
        try:
            return session.execute("SELECT id FROM t WHERE id <= 1").fetchall()
        except psycopg.Error as error:
            return error.sqlstate


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_restarts_on_full_disk_exhaust_wal(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1)
    with mount_small_disks(cluster, "50m", *SERVERS):
        session = cluster.open_connection()
        session.execute("CREATE TABLE t (id bigint PRIMARY KEY)")
        session.execute("INSERT INTO t VALUES (1)")
        table = nyala.connect(cluster.directory, timeout_seconds=3).open_table("t")
        for name in SERVERS:
            fill_disk(cluster.directory / name)
        try:
            for row_id in range(2, 10_000):
                table.upsert({"id": [row_id]})
                time.sleep(0.03)
        except nyala.Error as error:
            print("write:", error)

        for restart_count, name in enumerate(SERVERS * 8, 1):
            cluster.stop_nodes(name)
            cluster.start_nodes(name, wait=False)
            time.sleep(2)
            if (rows := read_row(cluster)) != [(1,)]:
                print(f"restart_count={restart_count}")
                break
        else:
            rows = read_row(cluster)
        session.execute("DROP TABLE t")
        is_dropped = poll_until(
            lambda: not list(cluster.directory.glob("tserver-*/replicas-*/replicas/*")), 20
        )
        assert_equal(
            {"rows": [(1,)], "are_files_removed": True},
            {"rows": rows, "are_files_removed": bool(is_dropped)},
        )

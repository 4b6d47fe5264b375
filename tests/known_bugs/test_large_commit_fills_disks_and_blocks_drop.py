"""A transaction that fills the disks while it executes stops the cluster, and DROP TABLE frees no
space.

journal/bug-large-commit-fills-disks-and-blocks-drop.md has the cause.
"""

import os
import shutil

import nyala
import psycopg
import pytest
from cluster_control import poll_until
from faults.disks import mount_small_disks
from known_bugs.marks import assert_equal, timing_dependent_bug

SERVERS = ("tserver-0", "tserver-1", "tserver-2")


def run_statement(cluster, statement):
    with cluster.open_connection(options="-c statement_timeout=10s") as session:
        try:
            cursor = session.execute(statement)
            return cursor.fetchall() if cursor.description else cursor.statusmessage
        except psycopg.Error as error:
            return error.sqlstate


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_large_commit_fills_disks_and_blocks_drop(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1, memory_limit="256MiB")
    with mount_small_disks(cluster, "760m", *SERVERS):
        run_statement(cluster, "CREATE TABLE large (id bigint PRIMARY KEY, payload bytea)")
        run_statement(cluster, "CREATE TABLE other (id int PRIMARY KEY)")
        run_statement(cluster, "INSERT INTO other VALUES (1)")
        client = nyala.connect(cluster.directory, timeout_seconds=15)
        table = client.open_table("large")
        try:
            with client.create_transaction() as transaction:
                for first_id in range(0, 300_000, 1000):
                    ids = list(range(first_id, first_id + 1000))
                    transaction.upsert(
                        table, {"id": ids, "payload": [os.urandom(1000) for _ in ids]}
                    )
        except nyala.Error as error:
            print("commit:", error)

        def has_free_space():
            return all(
                shutil.disk_usage(cluster.directory / name).free > 200 << 20 for name in SERVERS
            )

        actual = {
            "large_is_readable": run_statement(cluster, "SELECT count(*) FROM large")
            in ([(0,)], [(300_000,)]),
            "drop": run_statement(cluster, "DROP TABLE large"),
            "has_free_space": bool(poll_until(has_free_space, timeout=40)),
            "read_other": run_statement(cluster, "SELECT id FROM other"),
            "write_other": run_statement(cluster, "INSERT INTO other VALUES (2)"),
        }
        assert_equal(
            {
                "large_is_readable": True,
                "drop": "DROP TABLE",
                "has_free_space": True,
                "read_other": [(1,)],
                "write_other": "INSERT 0 1",
            },
            actual,
        )

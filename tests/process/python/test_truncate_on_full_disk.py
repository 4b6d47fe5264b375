"""A driver that wraps each statement in a transaction block can safely free a full disk."""

from contextlib import suppress

import nyala
import pytest
from cluster_control import wait_until
from faults.disks import fill_disk, mount_small_disks
from process.python.test_full_disks import create_single_server_cluster
from sql.statements import execute_statements, try_statement


@pytest.mark.usefixtures("mount_namespace")
@pytest.mark.parametrize("has_later_write", [False, True])
def test_truncate_in_a_block_on_a_full_disk(create_cluster, has_later_write):
    cluster = create_single_server_cluster(create_cluster)
    with mount_small_disks(cluster, "200m", "tserver-0"):
        session = cluster.open_connection()
        session.execute("INSERT INTO files VALUES (1)")
        files = nyala.connect(cluster.directory, timeout_seconds=2).open_table("files")
        fill_disk(cluster.directory / "tserver-0")

        def is_disk_reported_full():
            with suppress(nyala.Error):
                files.upsert({"id": [1], "contents": [b""]})
            status = cluster.run_command("status", check=False).stdout
            return f"the disk of {cluster.get_node('tserver-0')['address']} is full" in status

        wait_until(is_disk_reported_full)
        execute_statements(session, "BEGIN", "TRUNCATE files")
        if has_later_write:
            (cluster.directory / "tserver-0" / "filler").unlink()
            nyala.connect(cluster.directory).open_table("files").upsert({"id": [2]})
        assert try_statement(session, "COMMIT") == ("40001" if has_later_write else "COMMIT")

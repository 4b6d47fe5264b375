"""Full disks that still block reads. See journal/bug-limits-of-full-disks.md."""

import nyala
import pytest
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

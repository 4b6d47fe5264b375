"""`nyala backup` fails with DISK_FULL when the tablet servers' disks are full, although it only
reads from them.

journal/bug-backup-fails-on-full-disks.md has the cause.
"""

import time
from contextlib import suppress

import nyala
import pytest
from faults.disks import fill_disk, mount_small_disks
from known_bugs.marks import assert_equal, timing_dependent_bug

SERVERS = ("tserver-0", "tserver-1", "tserver-2")


@timing_dependent_bug
@pytest.mark.usefixtures("mount_namespace")
def test_backup_fails_on_full_disks(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1)
    with mount_small_disks(cluster, "50m", *SERVERS):
        cluster.open_connection().execute("CREATE TABLE t (id bigint PRIMARY KEY)")
        table = nyala.connect(cluster.directory, timeout_seconds=3).open_table("t")
        table.upsert({"id": list(range(1000))})
        for name in SERVERS:
            fill_disk(cluster.directory / name)
        with suppress(nyala.Error):
            for row_id in range(200):
                table.upsert({"id": [row_id]})
                time.sleep(0.03)
        backup = cluster.run_command("backup", cluster.scratch_directory / "backup", check=False)
        print(backup.stderr.strip())
        assert_equal(
            {"scanned_rows": 1000, "backup_status": 0},
            {"scanned_rows": table.scan().read_all().num_rows, "backup_status": backup.returncode},
        )

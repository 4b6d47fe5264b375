"""Full disks that still block reads.

See journal/bugs/open/limits-of-full-disks.md and
journal/bugs/open/full-copy-on-write-disk-stops-reads.md.
"""

from contextlib import suppress

import nyala
import pytest
from cluster_control import poll_until
from faults.disks import fill_disk, mount_small_disks
from faults.preload import start_with_library
from known_bugs.marks import assert_equal, deterministic_bug
from process.python.test_full_disks import create_single_server_cluster

pytestmark = pytest.mark.usefixtures("mount_namespace")

COPY_ON_WRITE_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (access(FILLER_PATH, F_OK) != 0) return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  errno = ENOSPC;
  return -1;
}
"""


def count_rows(table):
    """Returns the error if the scan fails."""
    try:
        return table.scan().read_all().num_rows
    except nyala.Error as error:
        return error


@deterministic_bug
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
            assert_equal((restart_count, 1), (restart_count, count_rows(files)))


@deterministic_bug
def test_full_copy_on_write_disks_serve_reads(create_cluster):
    cluster = create_cluster(masters=1)
    filler_path = cluster.scratch_directory / "filler"
    definition = f'#define FILLER_PATH "{filler_path}"'
    for name in cluster.list_node_names("tserver"):
        cluster.stop_nodes(name)
        start_with_library(cluster, name, definition + COPY_ON_WRITE_SOURCE)
    cluster.open_connection().execute("CREATE TABLE files (id bigint PRIMARY KEY)")
    files = nyala.connect(cluster.directory, timeout_seconds=5).open_table("files")
    files.upsert({"id": [1]})
    filler_path.touch()
    with suppress(nyala.Error):
        files.upsert({"id": [1]})
    # Reads continue for some seconds.
    has_failed = poll_until(lambda: count_rows(files) != 1, timeout=60)
    filler_path.unlink()
    assert_equal(False, bool(has_failed))

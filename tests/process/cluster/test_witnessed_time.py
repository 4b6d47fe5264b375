"""The bound on the tablet servers' timestamps that each master saves."""

import nyala
import pytest
from faults.preload import restart_with_clock_offset, start_with_library
from process.cluster.test_partitioned_commit_order import create_sole_voter_tables

pytestmark = pytest.mark.usefixtures("network_namespace")

SLOW_SAVE_SOURCE = """
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int rename(const char* source, const char* target) {
  if (strstr(target, "witnessed-time")) sleep(2);
  return renameat(AT_FDCWD, source, AT_FDCWD, target);
}
"""


def insert_row(cluster, table_name):
    table = nyala.connect(cluster.directory, timeout_seconds=120).open_table(table_name)
    return table.insert({"id": [1]}).commit_timestamp


def check_order_across_fault(cluster, inject_fault):
    """Returns whether a server commits above a stopped one whose clock only the masters know."""
    first_name, second_name = create_sole_voter_tables(cluster)
    cluster.kill_nodes("tserver-1", "gateway-0")
    restart_with_clock_offset(cluster, "tserver-0", 55_000)
    first_timestamp = insert_row(cluster, first_name)
    cluster.kill_nodes("tserver-0")
    for name in cluster.list_node_names("master"):
        cluster.kill_nodes(name)
        inject_fault(name)
        cluster.start_nodes(name)
    cluster.start_nodes("tserver-1")
    return insert_row(cluster, second_name) > first_timestamp


def test_rebuilt_masters_keep_the_commit_order(create_cluster):
    cluster = create_cluster(tservers=2, masters=3)
    assert check_order_across_fault(cluster, cluster.wipe_node)


@pytest.mark.parametrize("is_missing", [False, True])
def test_masters_with_invalid_files_keep_the_commit_order(create_cluster, is_missing):
    cluster = create_cluster(tservers=2, masters=3)

    def invalidate_file(name):
        path = cluster.directory / name / "witnessed-time"
        if is_missing:
            path.unlink()
        else:
            path.write_text("damaged")

    assert check_order_across_fault(cluster, invalidate_file)


def test_a_master_with_a_slow_disk_grants_leases(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    table_name, _ = create_sole_voter_tables(cluster)
    table = nyala.connect(cluster.directory, timeout_seconds=60).open_table(table_name)
    cluster.stop_nodes("master-0")
    start_with_library(cluster, "master-0", SLOW_SAVE_SOURCE)
    cluster.pause_nodes("tserver-1")
    # The new process has no grant from tserver-1.
    cluster.restart_nodes("tserver-0")
    table.insert({"id": [1]})
    assert table.scan().read_all().num_rows == 1

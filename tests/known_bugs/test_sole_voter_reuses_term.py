"""A moved tablet loses acknowledged rows and gains a row that no earlier read returned.

journal/bug-sole-voter-reuses-term.md has the cause.
"""

import os
import signal
import subprocess
import time

import nyala
from cluster_control import poll_until
from faults.placement import get_server_names
from known_bugs.marks import assert_equal, timing_dependent_bug

SLOW_WAL_SOURCE = """
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/wal/")) sleep(2);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
"""


def start_with_slow_wal(cluster, node_name):
    library_path = cluster.scratch_directory / "slow-wal.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", library_path],
        input=SLOW_WAL_SOURCE,
        text=True,
        check=True,
    )
    os.environ["LD_PRELOAD"] = str(library_path)
    try:
        cluster.start_nodes(node_name, wait=False)
    finally:
        del os.environ["LD_PRELOAD"]


def is_write_proposed(table, row_id):
    """True if a leader has appended the row but not committed it within the client's timeout."""
    try:
        table.upsert({"id": [row_id]})
    except nyala.Error as error:
        return "did not commit in time" in str(error)
    raise RuntimeError("the write committed although WAL writes are delayed")


def read_ids(table):
    return set(table.scan().read_all()["id"].to_pylist())


@timing_dependent_bug
def test_sole_voter_reuses_term(create_cluster):
    cluster = create_cluster(
        "--tserver-flag=--threads=2", tservers=2, masters=1, memory_limit="256MiB"
    )
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id bigint PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
    )
    table = nyala.connect(cluster.directory).open_table("t")
    short_timeout_table = nyala.connect(cluster.directory, timeout_seconds=0.4).open_table("t")
    short_timeout_table.upsert({"id": [1]})
    (source,) = get_server_names(cluster, "t")
    (target,) = {"tserver-0", "tserver-1"} - {source}

    cluster.send_signal(signal.SIGSTOP, target)
    cluster.run_command("server", "decommission", cluster.get_node(source)["address"], "--no-wait")
    assert poll_until(lambda: target in get_server_names(cluster, "t"), 5), "no learner was added"
    cluster.send_signal(signal.SIGSTOP, "master-0")
    cluster.send_signal(signal.SIGCONT, target)
    time.sleep(4)  # The learner copies the tablet.

    cluster.kill_nodes(source)
    start_with_slow_wal(cluster, source)
    assert poll_until(lambda: is_write_proposed(short_timeout_table, 2), 40), (
        "no write was proposed"
    )
    cluster.kill_nodes(source)

    # A learner whose log is longer than the leader's would stall the move instead.
    cluster.send_signal(signal.SIGSTOP, target)
    cluster.send_signal(signal.SIGCONT, "master-0")
    cluster.start_nodes(source, wait=False)
    for row_id in range(3, 100):
        table.upsert({"id": [row_id]})
    ids_before_move = read_ids(table)

    cluster.send_signal(signal.SIGCONT, target)
    assert poll_until(lambda: get_server_names(cluster, "t") == [target], 30), (
        "the move did not finish"
    )
    ids_after_move = read_ids(table)
    assert_equal(
        {"lost_ids": [], "added_ids": []},
        {
            "lost_ids": sorted(ids_before_move - ids_after_move),
            "added_ids": sorted(ids_after_move - ids_before_move),
        },
    )

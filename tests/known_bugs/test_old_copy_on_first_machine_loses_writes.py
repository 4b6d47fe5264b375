"""A data directory that ran on a second machine starts from its old copy on the first, votes, and
loses acknowledged rows.

journal/bug-old-copy-on-first-machine-loses-writes.md has the cause.
"""

import os
import time
from unittest.mock import patch

import nyala
from faults.disks import restore_images, save_images
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 100


def count_rows(cluster):
    """Returns None if the table is unavailable."""
    try:
        return (
            nyala.connect(cluster.directory, timeout_seconds=15)
            .open_table("orders")
            .scan(["id"])
            .read_all()
            .num_rows
        )
    except nyala.Error as error:
        print(error)


@timing_dependent_bug
def test_old_copy_on_first_machine_loses_writes(create_cluster):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY) WITH (tablets = 1)"
    )
    table = nyala.connect(cluster.directory).open_table("orders")
    table.insert({"id": [0]})
    time.sleep(2)
    cluster.stop_nodes("master-0", "tserver-1")
    save_images(cluster, "tserver-1")
    with patch.dict(
        os.environ, NYALA_RUNTIME_DIRECTORY=str(cluster.scratch_directory / "second-machine")
    ):
        cluster.start_nodes("tserver-1", wait=False)
    time.sleep(10)
    cluster.stop_nodes("tserver-2")
    table.insert({"id": list(range(1, ROW_COUNT))})
    time.sleep(10)
    cluster.stop_nodes("tserver-0", "tserver-1")
    restore_images(cluster, "tserver-1")
    cluster.start_nodes("master-0", "tserver-1", wait=False)
    time.sleep(8)
    cluster.start_nodes("tserver-2", wait=False)
    early_count = count_rows(cluster)
    cluster.start_nodes("tserver-0", wait=False)
    time.sleep(5)
    assert_equal(
        {
            "without_tserver_0": None if early_count is None else ROW_COUNT,
            "with_all_servers": ROW_COUNT,
        },
        {"without_tserver_0": early_count, "with_all_servers": count_rows(cluster)},
    )

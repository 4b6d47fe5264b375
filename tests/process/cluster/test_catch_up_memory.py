"""A server with many replicas stays within its memory limit while it catches up."""

import os

import nyala
import pytest
from cluster_control import wait_until
from faults.memory import assert_nodes_within

LIMIT_MIB = 256


@pytest.mark.parametrize(("row_count", "value_bytes"), [(250, 2_000_000), (45, 10_000_000)])
def test_catch_up_stays_within_memory_limit(create_cluster, row_count, value_bytes):
    cluster = create_cluster(
        "--tserver-flag=--threads=4", masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )
    cluster.open_connection().execute(
        "CREATE TABLE photos (id bigint PRIMARY KEY, image bytea) WITH (tablets = 150)"
    )
    table = nyala.connect(cluster.directory).open_table("photos")
    cluster.kill_nodes("tserver-2")
    for row_id in range(row_count):
        table.upsert({"id": [row_id], "image": [os.urandom(value_bytes)]})
    cluster.start_nodes("tserver-2")
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    assert_nodes_within(cluster, LIMIT_MIB, "tserver-0", "tserver-1", "tserver-2")

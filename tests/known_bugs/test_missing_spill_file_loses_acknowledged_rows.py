"""A server that has lost one WAL spill file starts as if intact and votes, so acknowledged rows are
lost for good.

journal/bug-missing-spill-file-loses-acknowledged-rows.md has the cause.
"""

import os
import time

import nyala
import psycopg
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 150
LAST_PAYLOAD = os.urandom(100)


def count_rows(cluster):
    """Returns None if the table is unavailable."""
    try:
        with cluster.open_connection(options="-c statement_timeout=20s") as session:
            return session.execute("SELECT count(*) FROM orders").fetchone()[0]
    except psycopg.Error:
        return None


def find_last_spill_file(cluster):
    paths = cluster.directory.glob("tserver-1/replicas-*/wal/spill-*")
    return next((path for path in paths if LAST_PAYLOAD in path.read_bytes()), None)


@timing_dependent_bug
def test_missing_spill_file_loses_acknowledged_rows(create_cluster):
    cluster = create_cluster("--tserver-flag=--threads=4", masters=1)
    with cluster.open_connection() as session:
        for name in ("orders", "events"):
            session.execute(
                f"CREATE TABLE {name} (id bigint PRIMARY KEY, payload bytea) WITH (tablets = 1)"
            )
    client = nyala.connect(cluster.directory)
    orders, events = client.open_table("orders"), client.open_table("events")
    cluster.stop_nodes("tserver-2")
    for row_id in range(1, ROW_COUNT + 1):
        orders.insert(
            {"id": [row_id], "payload": [LAST_PAYLOAD if row_id == ROW_COUNT else os.urandom(100)]}
        )
    # Segments are trimmed only from a WAL above 64 MiB.
    for row_id in range(150):
        events.insert({"id": [row_id], "payload": [os.urandom(1 << 20)]})
    time.sleep(3)

    # Without a leader, tserver-1 spills its unflushed entries a minute after its start.
    cluster.kill_nodes("tserver-0", "tserver-1")
    cluster.start_nodes("tserver-1", wait=False)
    spill_file = poll_until(lambda: find_last_spill_file(cluster), timeout=90)
    if spill_file is None:
        raise RuntimeError("no spill file has the last row")
    time.sleep(2)
    cluster.stop_nodes("tserver-1")
    spill_file.unlink()

    cluster.start_nodes("tserver-1", "tserver-2", wait=False)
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

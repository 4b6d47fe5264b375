"""A cluster that starts with its wall clocks ahead keeps the tombstones of version columns."""

import pytest
from faults.preload import CLOCK_OFFSET_SOURCE, preload_library


@pytest.mark.parametrize("offset_hours", [23, 25])
def test_tombstone_outlasts_a_start_with_wrong_clocks(create_cluster, offset_hours):
    cluster = create_cluster(masters=1, tservers=1)
    with cluster.open_connection() as session:
        session.execute(
            "CREATE TABLE trucks (id int PRIMARY KEY, version int NOT NULL)"
            " WITH (tablets = 1, version_column = version, tombstone_retention = '1 day')"
        )
        session.execute("INSERT INTO trucks VALUES (1, 8)")
        session.execute("DELETE FROM trucks")
    node_names = cluster.list_node_names()
    cluster.stop_nodes(*node_names)
    definition = f"#define OFFSET_MS {offset_hours * 3_600_000}LL"
    with preload_library(cluster, definition + CLOCK_OFFSET_SOURCE):
        cluster.start_nodes(*node_names)
    with cluster.open_connection() as session:
        session.execute("INSERT INTO trucks VALUES (1, 7)")
        assert session.execute("TABLE trucks").fetchall() == []

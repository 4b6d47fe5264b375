"""The order of one gateway's statements on servers whose wall clocks differ."""

import pytest
from faults.clock_skew import create_skewed_tables


@pytest.fixture
def skewed_cluster(create_cluster):
    cluster = create_cluster(tservers=2, masters=1)
    create_skewed_tables(cluster)
    return cluster


def test_sessions_commit_in_real_time_order(skewed_cluster):
    reader, first, second = (skewed_cluster.open_connection() for _ in range(3))
    timestamps = []
    for row_id in range(20):
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE fast")
        for session, table_name in ((first, "fast"), (second, "slow")):
            session.execute(f"INSERT INTO {table_name} VALUES ({row_id})")
            timestamps.append(
                int(session.execute("SHOW nyala.last_commit_timestamp").fetchone()[0])
            )
        assert reader.execute("SELECT count(*) FROM slow").fetchone() == (row_id,)
        reader.execute("COMMIT")
    assert timestamps == sorted(timestamps)

"""Writes of long or many strings keep a tablet server within its memory limit."""

import pytest

LIMIT_MIB = 256


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(
        "--tserver-flag=--threads=4", tservers=1, masters=1, memory_limit=f"{LIMIT_MIB}MiB"
    )


def assert_within_limit(cluster):
    assert cluster.read_peak_resident_bytes() >> 20 <= LIMIT_MIB


def restart_server(cluster):
    cluster.kill_nodes("tserver-0")
    cluster.start_nodes("tserver-0")


@pytest.mark.parametrize("is_alternating", [False, True])
def test_transaction_appends_to_one_row(small_cluster, is_alternating):
    session = small_cluster.open_connection()
    session.execute("CREATE TABLE jobs (id int PRIMARY KEY, log text, line_count int)")
    session.execute("INSERT INTO jobs VALUES (1, '', 0)")
    lines = [f"{index:100}" for index in range(5000)]
    with session.transaction():
        for line in lines:
            session.execute("UPDATE jobs SET log = log || %s WHERE id = 1", [line])
            if is_alternating:
                session.execute("UPDATE jobs SET line_count = line_count + 1 WHERE id = 1")
    expected = [("".join(lines), len(lines) if is_alternating else 0)]
    assert session.execute("SELECT log, line_count FROM jobs").fetchall() == expected
    assert_within_limit(small_cluster)
    restart_server(small_cluster)
    assert session.execute("SELECT log, line_count FROM jobs").fetchall() == expected
    assert_within_limit(small_cluster)

"""A range change that waits for an unavailable tablet leaves the other ranges available."""

import pytest
from cluster_control import wait_until
from faults.placement import get_server_names
from sql.statements import try_statement


@pytest.mark.parametrize(
    ("change", "expected_days"),
    [("add_range_partition('t', 2, 3)", [0, 1, 2]), ("drop_range_partition('t', 0, 1)", [1])],
)
def test_other_ranges_stay_available(create_cluster, change, expected_days):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE t (id bigint, day bigint, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
            WITH (tablets = 1, replication_factor = 1);
        SELECT nyala.add_range_partition('t', day, day + 1) FROM generate_series(0, 1) day
    """)
    session.execute("INSERT INTO t VALUES (1, 0)")
    [stopped_server], [running_server] = (get_server_names(cluster, "t", index) for index in (0, 1))
    assert stopped_server != running_server
    cluster.kill_nodes(stopped_server)
    session.execute("SET statement_timeout = '5s'")
    assert try_statement(session, f"SELECT nyala.{change}") == "40003"

    session = cluster.open_connection()
    assert try_statement(session, "INSERT INTO t VALUES (1, 1)") == "INSERT 0 1"
    assert try_statement(session, "SELECT id FROM t WHERE day = 1") == [(1,)]
    # A client with the old routes could still read the stopped tablet, and would miss this row.
    session.execute("SET statement_timeout = '1s'")
    assert try_statement(session, "INSERT INTO t VALUES (1, 2)") != "INSERT 0 1"

    cluster.start_nodes(stopped_server)
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    session = cluster.open_connection()
    try_statement(session, "INSERT INTO t VALUES (1, 2)")
    assert try_statement(session, "SELECT array_agg(day ORDER BY day) FROM t") == [(expected_days,)]

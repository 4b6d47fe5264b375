"""A range change that waits for an unavailable tablet leaves the other ranges available."""

import json
from concurrent.futures import ThreadPoolExecutor

import nyala
import pytest
from cluster_control import wait_until
from faults.placement import get_server_names
from sql.statements import try_statement


def count_tablets(cluster):
    tables = json.loads(cluster.run_command("tables", "--json").stdout)["tables"]
    [table] = (table for table in tables if table["table"]["name"] == "t")
    return table["health"]["tablet_count"]


def change_ranges_during_outage(cluster, change):
    """Kills the server of day 0, commits `change`, and returns that server's name."""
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
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(try_statement, session, f"SELECT nyala.{change}")
        wait_until(lambda: count_tablets(cluster) != 2)
        session.cancel()
        assert outcome.result() == "40003"
    return stopped_server


@pytest.mark.parametrize(
    ("change", "expected_days"),
    [("add_range_partition('t', 2, 3)", [0, 1, 2]), ("drop_range_partition('t', 0, 1)", [1])],
)
def test_other_ranges_stay_available(create_cluster, change, expected_days):
    cluster = create_cluster(masters=1)
    stopped_server = change_ranges_during_outage(cluster, change)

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


def test_clients_without_routes_use_the_other_ranges(create_cluster):
    cluster = create_cluster(masters=1)
    stopped_server = change_ranges_during_outage(cluster, "drop_range_partition('t', 0, 1)")
    cluster.stop_nodes("gateway-0", "master-0")
    cluster.start_nodes("master-0", "gateway-0")

    table = nyala.connect(cluster.directory).open_table("t")
    table.insert({"id": [1], "day": [1]})
    session = cluster.open_connection()
    assert try_statement(session, "INSERT INTO t VALUES (2, 1)") == "INSERT 0 1"
    assert try_statement(session, "SELECT sum(id) FROM t WHERE day = 1") == [(3,)]
    # The stopped tablet could still be serving its row to other clients.
    session.execute("SET statement_timeout = '1s'")
    assert try_statement(session, "TABLE t") == "57014"

    cluster.start_nodes(stopped_server)
    wait_until(lambda: cluster.run_command("check", check=False).returncode == 0)
    session.execute("RESET statement_timeout")
    assert try_statement(session, "SELECT * FROM t ORDER BY id") == [(1, 1), (2, 1)]
    assert table.scan().read_all()["day"].to_pylist() == [1, 1]


def test_a_waiting_change_does_not_block_the_tables_that_it_writes(create_cluster):
    cluster = create_cluster(masters=1)
    reader = cluster.open_connection()
    reader.execute("CREATE TABLE audit (id int PRIMARY KEY) WITH (tablets = 1)")
    stopped_server = change_ranges_during_outage(cluster, "drop_range_partition('t', 0, 1)")
    session = cluster.open_connection(options="-c nyala.commit_timeout=120s")
    migration = "ALTER TABLE t ADD note text; INSERT INTO audit VALUES (1)"
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(session.execute, migration)
        for _ in range(10):
            reader.execute("SELECT pg_sleep(0.2)")
            assert try_statement(reader, "TABLE audit") == []
        cluster.start_nodes(stopped_server)
        outcome.result()
    assert try_statement(reader, "TABLE audit") == [(1,)]


def test_other_changes_wait_for_the_range_drop(create_cluster):
    cluster = create_cluster(masters=1)
    cluster.open_connection().execute("CREATE TABLE audit (id int PRIMARY KEY) WITH (tablets = 1)")
    stopped_server = change_ranges_during_outage(cluster, "drop_range_partition('t', 0, 1)")
    for statement in [
        "ALTER TABLE t ADD note text",
        "TRUNCATE t",
        "ALTER TABLE t RENAME TO u",
        "SELECT nyala.add_range_partition('t', 3, 4); INSERT INTO audit VALUES (1)",
    ]:
        with cluster.open_connection(options="-c statement_timeout=1s") as session:
            assert try_statement(session, statement) in ("40003", "57014")

    nyala.connect(cluster.directory).open_table("t").insert({"id": [1], "day": [1]})
    session = cluster.open_connection()
    assert try_statement(session, "SELECT * FROM t WHERE day = 1") == [(1, 1)]
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(try_statement, session, "ALTER TABLE t ADD count int DEFAULT 7")
        cluster.start_nodes(stopped_server)
        assert outcome.result() == "ALTER TABLE"
    assert try_statement(session, "TABLE t") == [(1, 1, 7)]

"""A drop whose tablets have missed its reservation."""

import pytest
from cluster_control import wait_until
from faults.placement import get_server_names
from sql.statements import execute_statements, try_statement

CREATE_FALLBACK = "CREATE SCHEMA fallback; CREATE TABLE fallback.alerts (id int PRIMARY KEY)"


@pytest.fixture
def alert_cluster(create_cluster):
    cluster = create_cluster(masters=1, gateways=2, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE alerts (id int PRIMARY KEY) WITH (tablets = 1, replication_factor = 1)"
    )
    session.execute("INSERT INTO alerts VALUES (0)")
    return cluster


def test_drop_in_block_keeps_a_write_that_another_schema_would_get(alert_cluster):
    [server_name] = get_server_names(alert_cluster, "alerts", 0)
    session, writer = (alert_cluster.open_connection(f"gateway-{index}") for index in range(2))
    session.execute(CREATE_FALLBACK)
    writer.execute("SET search_path = public, fallback")
    alert_cluster.stop_nodes(server_name)
    execute_statements(session, "BEGIN", "DROP TABLE alerts")
    alert_cluster.start_nodes(server_name)
    # The write waits until the block is idle, and then ends its lock.
    writer.execute("INSERT INTO alerts VALUES (1)")
    assert try_statement(session, "COMMIT") == "40001"
    assert try_statement(session, "SELECT id FROM alerts WHERE id = 1") == [(1,)]


@pytest.mark.parametrize("has_fallback", [False, True])
def test_drop_needs_no_tablets_outside_a_block_or_with_a_unique_name(alert_cluster, has_fallback):
    [server_name] = get_server_names(alert_cluster, "alerts", 0)
    session = alert_cluster.open_connection()
    if has_fallback:
        session.execute(CREATE_FALLBACK)
    alert_cluster.stop_nodes(server_name)
    if not has_fallback:
        execute_statements(session, "BEGIN", "DROP TABLE alerts")
    # The masters commit the drop, but answer only after they have closed the tablet.
    assert try_statement(session, "DROP TABLE alerts" if has_fallback else "COMMIT") == "40003"
    wait_until(lambda: try_statement(session, "SELECT to_regclass('public.alerts')") == [(None,)])

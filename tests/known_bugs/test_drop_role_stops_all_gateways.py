"""After an unprivileged role has created a temporary function, DROP ROLE stops the replay of the
DDL log permanently: running gateways stop serving, and no gateway can start again.

journal/bug-drop-role-stops-all-gateways.md has the cause.
"""

from contextlib import suppress
from subprocess import TimeoutExpired

import psycopg
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement


def read_orders(cluster, gateway):
    try:
        with cluster.open_connection(gateway, connect_timeout=5) as session:
            return session.execute("SELECT * FROM orders").fetchall()
    except psycopg.Error:
        return None


@timing_dependent_bug
def test_drop_role_stops_all_gateways(create_cluster):
    cluster = create_cluster(gateways=2)
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE TABLE orders (id int PRIMARY KEY)",
        "INSERT INTO orders VALUES (1)",
        "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
    )
    with cluster.open_connection(user="analyst", password="secret") as analyst:
        execute_statements(
            analyst, "SET search_path = pg_temp, public", "CREATE TABLE scratch (id int)"
        )
        print(try_statement(analyst, "CREATE FUNCTION get_one() RETURNS int RETURN 1"))
    poll_until(
        lambda: not session.execute("SELECT FROM pg_class WHERE relname = 'scratch'").fetchall()
    )
    session.execute("DROP ROLE analyst")
    actual = {"gateway-1": poll_until(lambda: read_orders(cluster, "gateway-1"), timeout=10)}
    cluster.stop_nodes("gateway-0")
    with suppress(TimeoutExpired):
        cluster.run_command("cluster", "start", "--node", "gateway-0", check=False, timeout=30)
    actual["restarted gateway-0"] = read_orders(cluster, "gateway-0")
    assert_equal(dict.fromkeys(actual, [(1,)]), actual)

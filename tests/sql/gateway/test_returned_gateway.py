"""DDL needs no tablet once the gateway that it has evicted is back."""

from sql.statements import try_statement


def test_restarted_gateway_needs_no_fence(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    session = cluster.open_connection("gateway-0")
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.kill_nodes("gateway-1", "tserver-1", "tserver-2")
    cluster.start_nodes("gateway-1")
    for role in ("analyst", "auditor"):
        assert try_statement(session, f"CREATE ROLE {role} LOGIN PASSWORD 'a'") == "CREATE ROLE"
        cluster.open_connection("gateway-1", user=role, password="a").close()
        cluster.restart_nodes("master-0")

"""The fence of an evicted gateway needs the timestamp tablet, and no other."""

from sql.statements import try_statement


def test_ddl_needs_no_majority_of_a_table(create_cluster):
    cluster = create_cluster("--master-flag=--balance-delay-seconds=3600", masters=1, gateways=2)
    session = cluster.open_connection("gateway-0")
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.start_cluster(tservers=5)
    cluster.kill_nodes("gateway-1", "tserver-1", "tserver-2")
    assert try_statement(session, "CREATE ROLE analyst LOGIN PASSWORD 'a'") == "CREATE ROLE"
    cluster.restart_nodes("master-0")
    cluster.start_nodes("gateway-1")
    assert try_statement(session, "CREATE ROLE auditor LOGIN PASSWORD 'a'") == "CREATE ROLE"
    for role in ("analyst", "auditor"):
        cluster.open_connection("gateway-1", user=role, password="a").close()

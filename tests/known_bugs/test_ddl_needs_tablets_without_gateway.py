"""DDL fails with 40003 while a gateway is missing and a tablet has no majority.

journal/bugs/open/ddl-needs-tablets-without-gateway.md shows why no fix is possible.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_ddl_needs_tablets_without_gateway(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    session = cluster.open_connection("gateway-0")
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    cluster.kill_nodes("gateway-1", "tserver-1", "tserver-2")
    session.execute("SET statement_timeout = '10s'")
    assert_equal("CREATE ROLE", try_statement(session, "CREATE ROLE analyst"))

"""DROP ROLE terminates every session with a temporary table on another gateway, whatever its role.

journal/bug-drop-role-ends-unrelated-sessions.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_drop_role_ends_unrelated_sessions(create_cluster):
    cluster = create_cluster(gateways=2)
    session, unrelated = cluster.open_connection(), cluster.open_connection("gateway-1")
    session.execute("CREATE ROLE analyst LOGIN PASSWORD 'secret'")
    unrelated.execute("CREATE TEMPORARY TABLE results AS SELECT 1")
    analyst = cluster.open_connection("gateway-1", user="analyst", password="secret")
    analyst.execute("CREATE TEMPORARY TABLE scratch (id int)")
    print(try_statement(session, "DROP ROLE analyst"))
    assert_equal([(1,)], try_statement(unrelated, "SELECT * FROM results"))

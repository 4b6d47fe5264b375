"""Gateways skip DDL that uses a temporary table without recording a dependency on it.

journal/bug-replay-skips-hidden-temporary-reference.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_ddl_is_refused_or_survives_a_restart(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TEMPORARY TABLE scratch ()")
    try_statement(session, "CREATE VIEW names AS SELECT cardinality('{scratch}'::regclass[])")
    expected_outcome = try_statement(session, "TABLE names")
    cluster.restart_nodes("gateway-0")
    assert_equal(expected_outcome, try_statement(cluster.open_connection(), "TABLE names"))

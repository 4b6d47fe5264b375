"""A regclass array in a view names a temporary table at first, and a permanent one after replay.

journal/bug-array-names-shadowing-temporary-table.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_view_is_refused_or_keeps_its_result_after_a_restart(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TEMPORARY TABLE orders ()")
    try_statement(session, "CREATE VIEW names AS SELECT '{orders}'::regclass[]::text")
    expected_outcome = try_statement(cluster.open_connection(), "TABLE names")
    cluster.restart_nodes("gateway-0")
    assert_equal(expected_outcome, try_statement(cluster.open_connection(), "TABLE names"))

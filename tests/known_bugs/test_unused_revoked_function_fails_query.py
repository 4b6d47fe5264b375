"""A query fails for a revoked aggregate that it never executes.

journal/bug-unused-revoked-function-fails-query.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_unused_aggregate_needs_no_privilege(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE analyst; CREATE TABLE orders (id int PRIMARY KEY);
        CREATE VIEW totals AS SELECT id, sum(id) FROM orders GROUP BY id;
        GRANT SELECT ON totals TO analyst; REVOKE EXECUTE ON FUNCTION sum(int) FROM PUBLIC""")
    session.execute("SET ROLE analyst")
    assert_equal([], try_statement(session, "SELECT id FROM totals"))

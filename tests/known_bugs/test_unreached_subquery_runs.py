"""A scalar subquery runs, and raises its error, although an earlier condition that is not pushed
excludes every row. docs/sql-queries.md says that a subquery has no effect unless a row reaches it.

journal/bug-unreached-subquery-runs.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "CREATE TABLE shipments (id int PRIMARY KEY, status text, weight int)",
    "INSERT INTO shipments VALUES (1, 'delivered', 10), (2, 'delivered', 20)",
]
QUERY = f"""
    SELECT count(*) FROM shipments
    WHERE status {"~ '^late'"}
      AND weight > (SELECT 1000 / count(*) FROM shipments WHERE status LIKE 'late%')"""


@deterministic_bug
def test_unreached_subquery_runs(create_cluster):
    cluster = create_cluster(masters=1)
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, [QUERY]))

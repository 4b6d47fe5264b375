"""The newest shipments of one customer, joined to the customer and its region with ORDER BY and
LIMIT, fail with XX000 "variable not found in subplan target list".

journal/bug-limit-over-three-table-join-fails-planning.md has the cause.
"""

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "CREATE TABLE regions (id int PRIMARY KEY, name text)",
    "CREATE TABLE customers (id int PRIMARY KEY, region int, name text)",
    "CREATE TABLE shipments (id int PRIMARY KEY, customer int)",
    "INSERT INTO regions SELECT n, 'region ' || n FROM generate_series(1, 100) n",
    "INSERT INTO customers SELECT n, n % 100 + 1, 'customer ' || n"
    " FROM generate_series(1, 20000) n",
    "INSERT INTO shipments SELECT n, n % 20000 FROM generate_series(1, 60000) n",
    "SELECT pg_sleep(6)",  # The planner's row counts are a few seconds old.
    "ANALYZE regions, customers, shipments",
]
QUERY = """
    SELECT s.id, c.name, r.name
    FROM customers c JOIN regions r ON r.id = c.region JOIN shipments s ON s.customer = c.id
    WHERE c.id = 43 ORDER BY s.id DESC""" + (" LIMIT 10")


@timing_dependent_bug
def test_limit_over_three_table_join_fails_planning(create_cluster):
    cluster = create_cluster(masters=1)
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, [QUERY]))

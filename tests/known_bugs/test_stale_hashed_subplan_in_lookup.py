"""A correlated `NOT IN (SELECT ...)` inside a correlated join is evaluated with the subquery result
of an earlier outer row, so the query returns wrong counts without an error.

journal/bug-stale-hashed-subplan-in-lookup.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "SET nyala.enable_pushdown = on",
    "CREATE TABLE customers (id int PRIMARY KEY)",
    "CREATE TABLE products (id int PRIMARY KEY, vendor int, price int)",
    "CREATE TABLE orders (id int PRIMARY KEY, customer int, product int, paid int)",
    "CREATE TABLE blocked (customer int, vendor int, PRIMARY KEY (customer, vendor))",
    "INSERT INTO customers SELECT generate_series(1, 3)",
    "INSERT INTO products SELECT n, n, 10 FROM generate_series(1, 200000) n",
    "INSERT INTO orders VALUES (1, 1, 1, 20), (2, 2, 2, 20), (3, 2, 3, 20), (4, 3, 3, 20),"
    " (5, 3, 4, 20)",
    "INSERT INTO blocked VALUES (1, 4)",
    "ANALYZE customers, products, orders, blocked",
]
QUERY = """
    SELECT c.id, (SELECT count(*)
                  FROM (SELECT * FROM orders WHERE customer = c.id ORDER BY id) o
                  JOIN products p ON p.id = o.product AND p.price < o.paid
                  WHERE p.vendor NOT IN (SELECT vendor FROM blocked b WHERE b.customer = c.id))
    FROM (SELECT id FROM customers ORDER BY id) c"""


@deterministic_bug
def test_stale_hashed_subplan_in_lookup(create_cluster):
    cluster = create_cluster(masters=1)
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, [QUERY]))

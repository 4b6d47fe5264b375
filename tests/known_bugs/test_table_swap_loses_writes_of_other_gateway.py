"""Writes that another gateway acknowledges during a table rewrite are lost.

journal/bug-table-swap-loses-writes-of-other-gateway.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


def write_rows(connection):
    """Returns True if the writes were acknowledged."""
    try:
        connection.execute(
            "INSERT INTO orders VALUES (2, 20); UPDATE orders SET amount = 11 WHERE id = 1"
        )
    except psycopg.errors.SerializationFailure:
        return False
    return True


@timing_dependent_bug
def test_table_swap_loses_writes_of_other_gateway(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    rewriter = cluster.open_connection("gateway-0")
    writer = cluster.open_connection("gateway-1")
    rewriter.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)")
    rewriter.execute("INSERT INTO orders VALUES (1, 10)")
    rewriter.execute("BEGIN")
    rewriter.execute("ALTER TABLE orders RENAME TO old_orders")
    rewriter.execute("CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint)")
    rewriter.execute("INSERT INTO orders SELECT * FROM old_orders")
    write = ThreadPoolExecutor(1).submit(write_rows, writer)
    wait([write], timeout=2)
    try:
        rewriter.execute("DROP TABLE old_orders")
        rewriter.execute("COMMIT")
    except (psycopg.errors.SerializationFailure, psycopg.errors.FeatureNotSupported):
        rewriter.execute("ROLLBACK")
    expected = [(1, 11), (2, 20)] if write.result(timeout=60) else [(1, 10)]
    assert_equal(expected, rewriter.execute("SELECT * FROM orders ORDER BY id").fetchall())

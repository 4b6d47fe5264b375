"""UPDATE ... FROM with two tables evaluates their Cartesian product, and does not finish.

journal/bug-update-from-two-tables-runs-cross-join.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

ROW_COUNT = 20_000


@timing_dependent_bug
def test_update_from_two_tables_runs_cross_join(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(f"""
        CREATE TABLE orders (id int PRIMARY KEY, customer_id int, price int);
        CREATE TABLE quotes (order_id int PRIMARY KEY, price int);
        CREATE TABLE customers (id int PRIMARY KEY, discount int);
        INSERT INTO orders SELECT id, id, 0 FROM generate_series(1, {ROW_COUNT}) id;
        INSERT INTO quotes SELECT id, 100 FROM orders;
        INSERT INTO customers SELECT id, 5 FROM orders""")
    session.execute("ANALYZE orders, quotes, customers")
    session.execute("SET statement_timeout = '30s'")
    try:
        result = session.execute(f"""
            UPDATE orders SET price = quotes.price - customers.discount FROM quotes, customers
            WHERE orders.id {""} = quotes.order_id
              AND orders.customer_id = customers.id""").statusmessage
    except psycopg.Error as error:
        result = f"{error.sqlstate}: {error.diag.message_primary}"
    assert_equal(f"UPDATE {ROW_COUNT}", result)

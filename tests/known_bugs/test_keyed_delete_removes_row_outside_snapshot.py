"""A DELETE that lists its key removes a row that was committed after its snapshot.

journal/bug-keyed-delete-removes-row-outside-snapshot.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug

ORDER_COUNT = 300
KEY_CONDITION = "id = %(id)s"
CLEANUP = (
    f"DELETE FROM orders WHERE {KEY_CONDITION} AND NOT EXISTS (SELECT FROM items"
    f" WHERE order_id = %(id)s)"
)


def insert_orders(session, parameters):
    for order_id in range(ORDER_COUNT):
        parameters["id"] = order_id
        time.sleep(0.005)
        with session.transaction():
            session.execute("INSERT INTO orders VALUES (%s)", [order_id])
            session.execute("INSERT INTO items VALUES (%s, 1)", [order_id])


@timing_dependent_bug
def test_keyed_delete_removes_row_outside_snapshot(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE orders (id int PRIMARY KEY);
        CREATE TABLE items (order_id int, line_number int, PRIMARY KEY (order_id, line_number))""")
    parameters = {"id": 0}
    insertion = ThreadPoolExecutor(1).submit(insert_orders, cluster.open_connection(), parameters)
    while not insertion.done():
        session.execute(CLEANUP, dict(parameters))
    insertion.result()
    assert_equal(ORDER_COUNT, session.execute("SELECT count(*) FROM orders").fetchone()[0])

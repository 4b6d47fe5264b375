"""TRUNCATE ... CASCADE reports "truncate cascades to table", but the referencing table keeps its
rows.

journal/bug-truncate-cascade-keeps-rows.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement


@deterministic_bug
def test_truncate_cascade_keeps_rows(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    session.add_notice_handler(lambda notice: print("NOTICE:", notice.message_primary))
    execute_statements(
        session,
        "CREATE TABLE orders (id int PRIMARY KEY)",
        "CREATE TABLE items (id serial PRIMARY KEY, order_id int REFERENCES orders NOT ENFORCED)",
        "INSERT INTO orders VALUES (1)",
        "INSERT INTO items (order_id) VALUES (1), (1)",
    )
    tables = "orders"
    if try_statement(session, f"TRUNCATE {tables} RESTART IDENTITY CASCADE") == "0A000":
        assert_equal("refused", "refused")
        return
    assert_equal(
        [(0, 0, 1)],
        try_statement(
            session,
            "SELECT (SELECT count(*) FROM orders), (SELECT count(*)"
            " FROM items), nextval('items_id_seq')",
        ),
    )

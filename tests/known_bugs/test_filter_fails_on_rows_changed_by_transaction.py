"""After a transaction has deleted or corrected the rows on which a condition would fail, its
queries and updates still raise that error (22012 or 22003) for the old versions of those rows,
which aborts the transaction.

journal/bug-filter-fails-on-rows-changed-by-transaction.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

CASES = [
    ("DELETE FROM items WHERE quantity = 0", "SELECT id FROM items WHERE total / quantity > 5"),
    (
        "UPDATE items SET quantity = 100 WHERE quantity = 0",
        "SELECT count(*) FROM items WHERE total / quantity > 5",
    ),
    (
        "DELETE FROM items WHERE id = 2",
        "UPDATE items SET total = 0 WHERE total / quantity > 5 RETURNING id",
    ),
    ("UPDATE items SET code = 0 WHERE id = 2", "SELECT id FROM items WHERE code::int = 7"),
]


@deterministic_bug
def test_filter_fails_on_rows_changed_by_transaction(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE items (id int PRIMARY KEY, total int, quantity int, code bigint)")
    outcomes = []
    for write, query in CASES:
        session.execute("DELETE FROM items")
        session.execute("INSERT INTO items VALUES (1, 100, 10, 7), (2, 50, 0, 1e12)")
        session.execute("BEGIN")
        session.execute(write)
        outcomes.append(try_statement(session, query))
        session.execute("ROLLBACK")
    assert_equal([[(1,)]] * len(CASES), outcomes)

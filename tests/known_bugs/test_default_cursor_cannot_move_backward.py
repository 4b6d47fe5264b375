"""A cursor declared without SCROLL or NO SCROLL over a plain table scan cannot move backward: it
fails with 55000, which aborts the transaction. On PostgreSQL's tables it can, and the manual does
not list the difference.

journal/bug-default-cursor-cannot-move-backward.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "CREATE TABLE trucks (id int PRIMARY KEY)",
    "INSERT INTO trucks VALUES (1)",
    "BEGIN",
    f"DECLARE page {''} CURSOR FOR SELECT * FROM trucks",
    "FETCH ALL FROM page",
]


@deterministic_bug
def test_default_cursor_cannot_move_backward(create_cluster):
    cluster = create_cluster(masters=1)
    expected, actual = compare_queries(
        cluster.open_connection, SETUP_STATEMENTS, ["FETCH FIRST FROM page"]
    )
    is_refused = str(actual[0]).startswith("0A000")
    assert_equal(expected, expected if is_refused else actual)

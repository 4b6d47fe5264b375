"""A VOLATILE function misses the effects of the statement's earlier rows on another table or a
sequence.

journal/bug-batched-evaluation-reorders-function-calls.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

KEY_RANGES = [(1, 10)]


def execute_for_ranges(session, statement):
    """Returns the rows of all executions, or None if the statement is refused."""
    try:
        return [row for key_range in KEY_RANGES for row in session.execute(statement, key_range)]
    except psycopg.errors.FeatureNotSupported:
        return None


@deterministic_bug
def test_batched_evaluation_reorders_function_calls(create_cluster):
    failures = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE stock (item int PRIMARY KEY, quantity int);
        CREATE TABLE orders (id int PRIMARY KEY, item int, remaining int);
        CREATE TABLE events (id serial PRIMARY KEY, value int);
        CREATE FUNCTION is_in_stock(int) RETURNS bool LANGUAGE sql
            AS 'SELECT quantity > 0 FROM stock WHERE item = $1';
        CREATE FUNCTION take_item(int) RETURNS int LANGUAGE sql
            AS 'UPDATE stock SET quantity = quantity - 1 WHERE item = $1 RETURNING quantity';
        INSERT INTO stock VALUES (1, 3);
        INSERT INTO orders SELECT generate_series(1, 10), 1""")
    rows = execute_for_ranges(
        session,
        """
        UPDATE orders SET remaining = take_item(item)
            WHERE id BETWEEN %s AND %s AND is_in_stock(item)
        RETURNING remaining""",
    )
    if rows is not None and sorted(rows) != [(0,), (1,), (2,)]:
        failures.append(f"row_count={len(rows)} final_stock={min(rows)[0]}")
    rows = execute_for_ranges(
        session,
        """
        INSERT INTO events (value) SELECT * FROM generate_series(%s::int, %s::int)
            ON CONFLICT DO NOTHING
        RETURNING id, currval('events_id_seq')""",
    )
    if any(key != current_value for key, current_value in rows or []):
        failures.append(f"id and currval: {rows}")
    assert_equal([], failures)

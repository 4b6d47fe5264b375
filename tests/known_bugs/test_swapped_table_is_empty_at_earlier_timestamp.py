"""After the documented table swap, a read at an earlier nyala.snapshot_timestamp returns no rows
and no error.

journal/bug-swapped-table-is-empty-at-earlier-timestamp.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_swapped_table_is_empty_at_earlier_timestamp(create_cluster):
    cluster = create_cluster(masters=1)
    session, reader = cluster.open_connection(), cluster.open_connection()
    session.execute("CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1)")
    expected_rows = reader.execute("SELECT * FROM orders").fetchall()
    (timestamp,) = reader.execute("SHOW nyala.last_snapshot_timestamp").fetchone()
    reader.execute(f"SET nyala.snapshot_timestamp = {timestamp}")
    session.execute("""
        CREATE TABLE next (id bigint PRIMARY KEY);
        INSERT INTO next SELECT id FROM orders;
        DROP TABLE orders;
        ALTER TABLE next RENAME TO orders""")
    try:
        assert_equal(expected_rows, reader.execute("SELECT * FROM orders").fetchall())
        return
    except psycopg.Error as error:
        assert_equal(True, error.sqlstate in ("72000", "40001"))

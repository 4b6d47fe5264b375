"""A transaction that renames a table, copies it and drops it loses the writes that another gateway
acknowledged after the rename.

journal/bug-table-rebuild-loses-concurrent-writes.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement


@timing_dependent_bug
def test_table_rebuild_loses_concurrent_writes(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        migration = cluster.open_connection()
        writer = cluster.open_connection("gateway-1")
        execute_statements(
            migration,
            "CREATE TABLE orders (id int PRIMARY KEY, amount int)",
            "INSERT INTO orders VALUES (1, 10)",
            "BEGIN",
            "ALTER TABLE orders RENAME TO old_orders",
            "CREATE TABLE orders (id bigint PRIMARY KEY, amount bigint)",
            "INSERT INTO orders SELECT * FROM old_orders",
            "DROP TABLE old_orders",
        )
        insertion = executor.submit(try_statement, writer, "INSERT INTO orders VALUES (2, 20)")
        wait([insertion], timeout=1)
        print(
            "COMMIT:", try_statement(migration, "COMMIT"), "concurrent INSERT:", insertion.result()
        )
        expected = [(1, 10), (2, 20)] if insertion.result() == "INSERT 0 1" else [(1, 10)]
        assert_equal(expected, migration.execute("SELECT * FROM orders ORDER BY id").fetchall())

"""TRUNCATE of `staging` empties `live` when it overlaps with a load and swap on another gateway.

journal/bug-truncate-empties-swapped-table.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement


@timing_dependent_bug
def test_truncate_empties_swapped_table(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        cleaner, loader = cluster.open_connection(), cluster.open_connection("gateway-1")
        execute_statements(
            cleaner,
            "CREATE TABLE live (id int PRIMARY KEY)",
            "CREATE TABLE staging (id int PRIMARY KEY)",
            "BEGIN",
            "TRUNCATE staging",
        )
        load = executor.submit(
            try_statement,
            loader,
            """
            INSERT INTO staging VALUES (1), (2);
            ALTER TABLE live RENAME TO previous;
            ALTER TABLE staging RENAME TO live;
            ALTER TABLE previous RENAME TO staging""",
        )
        wait([load], timeout=1.5)
        print("TRUNCATE:", try_statement(cleaner, "COMMIT"), "load:", load.result())
        expected = [(1,), (2,)] if load.result() == "INSERT 0 2" else []
        assert_equal(expected, loader.execute("SELECT * FROM live ORDER BY id").fetchall())

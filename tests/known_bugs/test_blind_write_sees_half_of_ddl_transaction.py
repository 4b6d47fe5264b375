"""A blind write on another gateway combines a transaction's new rows with the catalog from before
its DDL.

journal/bug-blind-write-sees-half-of-ddl-transaction.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement


@timing_dependent_bug
def test_blind_write_sees_half_of_ddl_transaction(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        session = cluster.open_connection()
        reader, writer = cluster.open_connection("gateway-1"), cluster.open_connection("gateway-1")
        execute_statements(
            session,
            "CREATE TABLE accounts (id int PRIMARY KEY, dollars int)",
            "INSERT INTO accounts VALUES (1, 1)",
        )
        execute_statements(reader, "BEGIN", "SELECT * FROM accounts")
        migration = executor.submit(
            session.execute,
            "UPDATE accounts SET dollars = dollars * 100;"
            "ALTER TABLE accounts RENAME dollars TO cents",
        )
        wait([migration], timeout=1.5)
        result = try_statement(writer, "UPDATE accounts SET dollars = dollars + 1 WHERE id = 1")
        print("concurrent UPDATE:", result)
        try_statement(reader, "COMMIT")
        migration.result()
        assert_equal(
            [(200 if result == "UPDATE 1" else 100,)],
            session.execute("SELECT cents FROM accounts").fetchall(),
        )

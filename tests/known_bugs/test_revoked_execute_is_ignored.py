"""REVOKE EXECUTE has no effect on the built-in functions that Nyala replaces or pushes down.

journal/bug-revoked-execute-is-ignored.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement

STATEMENTS = [
    "SELECT setval('numbers', 5)",
    "SELECT sum(id) FROM orders",
    "SELECT count(*) FROM orders WHERE abs(id) = 1",
]


@deterministic_bug
def test_revoked_execute_is_ignored(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE ROLE analyst",
        "CREATE SEQUENCE numbers",
        f"CREATE {''} TABLE orders (id int PRIMARY KEY)",
        "INSERT INTO orders VALUES (1)",
        "GRANT SELECT ON orders TO analyst",
        "GRANT ALL ON numbers TO analyst",
        "REVOKE EXECUTE ON FUNCTION setval(regclass, bigint), sum(int), abs(int), version()"
        " FROM PUBLIC",
        "SET ROLE analyst",
    )
    assert_equal(
        ["42501"] * len(STATEMENTS), [try_statement(session, statement) for statement in STATEMENTS]
    )

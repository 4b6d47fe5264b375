"""REVOKE EXECUTE applies to the built-in functions that Nyala replaces or pushes down."""

from sql.statements import try_statement

STATEMENTS = [
    "SELECT setval('numbers', 5)",
    "SELECT pg_total_relation_size('orders') >= 0",
    "SELECT sum(id) FROM orders",
    "SELECT count(*) FROM orders WHERE abs(id) = 1",
    "SELECT id FROM orders WHERE amount * 2 = 4",
    "UPDATE orders SET amount = abs(amount) WHERE id = 1",
    "SELECT count(*) FROM orders WHERE get_magnitude(id) = 1",
    "UPDATE orders SET amount = get_magnitude(amount) WHERE id = 1",
]
FUNCTIONS = "setval(regclass, bigint), pg_total_relation_size, sum(int), abs(int), int4mul"


def test_only_executed_functions_need_the_privilege(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE analyst;
        CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
        CREATE VIEW plain AS SELECT id, abs(id) FROM orders;
        CREATE VIEW limited AS TABLE plain LIMIT 5;
        CREATE VIEW united AS TABLE plain UNION ALL SELECT id, id FROM orders;
        GRANT ALL ON orders, plain, limited, united TO analyst;
        REVOKE EXECUTE ON FUNCTION abs(int) FROM PUBLIC
    """)
    session.execute("SET ROLE analyst")
    for view in ("plain", "limited", "united"):
        assert try_statement(session, f"SELECT max(id) FROM {view}") == [(1,)]
        for query in (
            f"SELECT max(abs) FROM {view}",
            f"SELECT id FROM {view} WHERE abs = 1",
            f"SELECT count(*) FROM {view} GROUP BY abs",
            f"SELECT FROM orders JOIN {view} v ON abs = orders.id",
            f"DELETE FROM orders WHERE EXISTS (SELECT FROM {view} WHERE abs = 1)",
        ):
            assert try_statement(session, query) == "42501", query
    assert try_statement(session, "WITH unused AS (TABLE plain) SELECT 1") == [(1,)]


def test_only_computed_aggregates_need_the_privilege(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE analyst;
        CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
        CREATE VIEW totals AS SELECT id, sum(id) FROM orders GROUP BY id;
        CREATE VIEW united AS SELECT id, sum(id) FROM (TABLE orders UNION ALL TABLE orders)
            GROUP BY id;
        GRANT ALL ON orders, totals, united TO analyst;
        REVOKE EXECUTE ON FUNCTION sum(int) FROM PUBLIC
    """)
    session.execute("SET ROLE analyst")
    for view in ("totals", "united"):
        assert try_statement(session, f"SELECT id FROM {view}") == [(1,)]
        for query in (
            f"TABLE {view}",
            f"SELECT id FROM {view} WHERE sum > 0",
            f"INSERT INTO orders SELECT sum + 1 FROM {view}",
            f"DELETE FROM orders WHERE id = (SELECT sum FROM {view})",
        ):
            assert try_statement(session, query) == "42501", query


def test_revoked_functions_are_rejected_also_in_prepared_statements(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE analyst; CREATE SEQUENCE numbers;
        CREATE TABLE orders (id int PRIMARY KEY, amount int); INSERT INTO orders VALUES (1, 2);
        CREATE FUNCTION get_magnitude(int) RETURNS int IMMUTABLE RETURN abs($1);
        GRANT ALL ON orders, numbers TO analyst
    """)
    for index, statement in enumerate(STATEMENTS):
        session.execute(f"PREPARE statement_{index} AS {statement}")

    def run_statements(role):
        session.execute(f"SET ROLE {role}")
        return [
            try_statement(session, f"EXECUTE statement_{index}") for index in range(len(STATEMENTS))
        ]

    expected_outcomes = [[(5,)], [(True,)], [(1,)], [(1,)], [(1,)], "UPDATE 1", [(1,)], "UPDATE 1"]
    assert run_statements("analyst") == expected_outcomes
    session.execute(f"RESET ROLE; REVOKE EXECUTE ON FUNCTION {FUNCTIONS} FROM PUBLIC")
    assert run_statements("analyst") == ["42501"] * len(STATEMENTS)
    assert run_statements("postgres") == expected_outcomes
    assert run_statements("analyst") == ["42501"] * len(STATEMENTS)

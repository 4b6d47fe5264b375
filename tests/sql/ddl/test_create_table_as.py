"""CREATE TABLE AS and SELECT INTO."""

import pytest
from sql.statements import execute_statements, try_statement
from sql.write_comparison import fetch_rows, fetch_value

STATEMENTS = [
    "CREATE TABLE copies AS TABLE orders",
    "SELECT item, count(*) INTO copies FROM orders GROUP BY item ORDER BY min(id)",
    'CREATE TABLE copies ("Order\'s ID") WITH (fillfactor = 50) AS SELECT id, item FROM orders',
    "CREATE TABLE copies AS VALUES (1, E'a\\n'), (1, NULL)",
    "CREATE TABLE copies AS SELECT NULL AS missing, 'a' COLLATE \"C\" AS code, 'b'::char(3)",
    "CREATE TABLE copies AS SELECT FROM orders",
    "CREATE TABLE copies AS SELECT id FROM orders WHERE false",
    "CREATE TABLE copies AS SELECT 1 / 0 AS id WITH NO DATA",
    "CREATE TABLE copies AS SELECT 1 / (id - 2) AS id FROM orders",
    "CREATE TABLE copies AS SELECT id, id FROM orders",
    "CREATE TABLE copies (a, b) AS SELECT 1",
    "CREATE TABLE copies ON COMMIT DROP AS SELECT 1",
    "CREATE TABLE copies AS SELECT * FROM orders, notes",
    "CREATE TABLE copies AS EXECUTE find_order(2)",
    "CREATE TABLE copies AS EXECUTE find_order(2) WITH NO DATA",
    "CREATE TABLE copies AS EXECUTE delete_orders",
    "CREATE TABLE IF NOT EXISTS copies AS TABLE orders",
    "CREATE TABLE IF NOT EXISTS orders AS SELECT 1 / 0",
    "CREATE TABLE orders AS SELECT 1 / 0",
    "DO 'DECLARE n int = 2; BEGIN CREATE TABLE copies AS SELECT n, id FROM orders; END'",
]
COLUMN_QUERY = """
    SELECT attname, format_type(atttypid, atttypmod), attnotnull, attcollation FROM pg_attribute
    WHERE attrelid = to_regclass('copies') AND attnum > 0
"""


@pytest.mark.parametrize("is_in_block", [False, True])
def test_statements_match_postgresql(comparison, is_in_block):
    comparison.reference_connection.execute("SET search_path = pg_temp")
    comparison.create_table("orders", "id int PRIMARY KEY, item varchar(5), price numeric(6, 2)")
    comparison.compare_statement("""
        INSERT INTO orders VALUES (1, 'a', 1.5), (2, 'a', NULL);
        CREATE TEMPORARY TABLE notes AS
            SELECT string_agg(md5(n::text), '') AS note FROM generate_series(1, 500) n;
        PREPARE find_order AS SELECT * FROM orders WHERE id = $1;
        PREPARE delete_orders AS DELETE FROM orders RETURNING id
    """)
    if is_in_block:
        comparison.compare_statement("BEGIN; INSERT INTO orders VALUES (3); SAVEPOINT attempt")
    cleanup = "ROLLBACK TO attempt" if is_in_block else "DROP TABLE IF EXISTS copies"
    for statement in STATEMENTS:
        for step in (statement, COLUMN_QUERY, "TABLE copies", cleanup, "TABLE orders"):
            comparison.compare_statement(step, prepare=False)
    comparison.compare_statement("CREATE TABLE copies AS SELECT id + %s AS id FROM orders", [5])
    comparison.compare_statement("COMMIT")
    comparison.compare_statement("TABLE copies")


def test_replay_does_not_run_the_query(gateway_pair):
    execute_statements(
        gateway_pair.owner,
        "CREATE SEQUENCE ids",
        "CREATE TABLE copies AS SELECT nextval('ids') FROM generate_series(1, 2)",
    )
    assert fetch_rows(gateway_pair.open_session(1), "TABLE copies ORDER BY 1") == [(1,), (2,)]
    assert fetch_value(gateway_pair.owner, "SELECT nextval('ids')") == 3


def test_privileges_and_row_security_apply(gateway_pair):
    gateway_pair.owner.execute("""
        CREATE TABLE orders AS SELECT generate_series(1, 3) AS id;
        ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON orders USING (id = 1)
    """)
    session = gateway_pair.open_role_session(0)
    assert try_statement(session, "CREATE TABLE copies AS SELECT 1 / 0") == "42501"
    gateway_pair.owner.execute(f"GRANT CREATE ON SCHEMA {gateway_pair.name} TO PUBLIC")
    assert try_statement(session, "CREATE TABLE copies AS TABLE orders") == "42501"
    gateway_pair.owner.execute("GRANT SELECT ON orders TO PUBLIC")
    assert try_statement(session, "CREATE TABLE copies AS TABLE orders") == "SELECT 1"


def test_write_to_a_replaced_source_fails_the_commit(gateway_pair):
    session = gateway_pair.owner
    session.execute("CREATE TABLE orders AS SELECT 1 AS id")
    session.execute("BEGIN; CREATE TABLE copies AS TABLE orders")
    gateway_pair.open_table("orders").insert({"id": [2]})
    session.execute("DROP TABLE orders; ALTER TABLE copies RENAME TO orders")
    assert try_statement(session, "COMMIT") == "40001"
    assert gateway_pair.read_column("orders", 0) == [1, 2]

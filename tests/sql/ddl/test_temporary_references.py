"""DDL that needs a temporary relation is refused, also if it records no dependency on it."""

from sql.statements import try_statement


def test_ddl_that_needs_a_temporary_relation_is_rejected(session):
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    session.execute('CREATE TEMPORARY TABLE scratch (); CREATE TEMPORARY TABLE "Größe" ()')
    statements = [
        "CREATE VIEW names AS SELECT cardinality('{scratch}'::regclass[])",
        "CREATE VIEW names AS SELECT cardinality('{_SCRATCH}'::regtype[])",
        r"""CREATE VIEW names AS SELECT cardinality('{\"Größe\"}'::regclass[])""",
        "CREATE FUNCTION count_names() RETURNS int RETURN cardinality('{scratch}'::regclass[])",
        "ALTER TABLE orders ADD CHECK (id > cardinality('{scratch}'::regclass[])) NOT VALID",
    ]
    assert [try_statement(session, text) for text in statements] == ["0A000"] * len(statements)


def test_array_cannot_name_a_shadowing_temporary_table(session, schema_name):
    session.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TEMPORARY TABLE orders ()")
    table = f"{schema_name}.orders"
    statements = [
        "CREATE VIEW names AS SELECT '{%s}'::regclass[]::text",
        "CREATE VIEW types AS SELECT '{%s}'::regtype[]::text",
        "CREATE FUNCTION get_names() RETURNS text RETURN '{%s}'::regclass[]",
        "CREATE FUNCTION get_first(names regclass[] = '{%s}') RETURNS text RETURN names[1]",
        f"CREATE POLICY names ON {table} USING (id = ANY ('{{%s}}'::regclass[]::int[]))",
        "CREATE TABLE notes (id serial PRIMARY KEY, names text DEFAULT '{%s}'::regclass[])",
    ]
    for statement in statements:
        assert try_statement(session, statement % "orders") == "0A000"
        session.execute(statement % table)


def test_ddl_that_only_mentions_a_temporary_relation_runs_once(session):
    session.execute("CREATE TEMPORARY TABLE scratch (id int)")
    notices = []
    session.add_notice_handler(notices.append)
    with session.transaction():
        session.execute("CREATE TABLE orders (scratch serial PRIMARY KEY)")
        session.execute("INSERT INTO orders DEFAULT VALUES")
    session.execute("ALTER TABLE orders ADD IF NOT EXISTS scratch int, ADD note text DEFAULT 'a'")
    session.execute("ALTER TABLE orders ADD CHECK (scratch > 0) NOT VALID")
    session.execute("ALTER SEQUENCE orders_scratch_seq RESTART 500")
    with session.transaction():
        session.execute("INSERT INTO orders DEFAULT VALUES")
        session.execute("ALTER TABLE orders RENAME TO scratch_orders")
    session.execute(
        "CREATE FUNCTION count_rows() RETURNS int LANGUAGE plpgsql"
        " AS 'BEGIN RETURN (SELECT count(*) FROM scratch); END'"
    )
    rows = try_statement(session, "SELECT *, count_rows() FROM scratch_orders ORDER BY 1")
    assert (rows, len(notices)) == ([(1, "a", 0), (500, "a", 0)], 1)
    session.execute("DROP TABLE scratch_orders")

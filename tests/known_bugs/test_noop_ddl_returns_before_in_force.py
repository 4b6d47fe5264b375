"""DDL with IF EXISTS or IF NOT EXISTS returns while another gateway still serves the older catalog.

journal/bug-noop-ddl-returns-before-in-force.md has the cause.
"""

from threading import Timer

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement

STATEMENT = "DROP POLICY IF EXISTS all_rows ON salaries"


@deterministic_bug
def test_noop_ddl_returns_before_in_force(create_cluster):
    cluster = create_cluster(gateways=2)
    session, reader = cluster.open_connection(), cluster.open_connection("gateway-1")
    execute_statements(
        session,
        "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
        "CREATE TABLE salaries (id int PRIMARY KEY)",
        "INSERT INTO salaries VALUES (1)",
        "GRANT SELECT ON salaries TO analyst",
        "ALTER TABLE salaries ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY all_rows ON salaries USING (true)",
    )
    execute_statements(reader, "BEGIN", "SELECT * FROM salaries")
    Timer(0.5, session.cancel).start()
    print("first attempt:", try_statement(session, STATEMENT))
    session.execute(STATEMENT)
    analyst = cluster.open_connection("gateway-1", user="analyst", password="secret")
    rows = try_statement(analyst, "SELECT * FROM salaries")
    assert_equal([], rows if isinstance(rows, list) else [])

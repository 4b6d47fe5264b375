"""One ALTER TABLE of 6 KB fails with 54000, yet appends a DDL log entry that no gateway can read.
No gateway can start again.

journal/bug-large-ddl-entry-stops-all-gateways.md has the cause.
"""

from contextlib import suppress
from subprocess import TimeoutExpired

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement

COLUMN_COUNT = 300


@timing_dependent_bug
def test_large_ddl_entry_stops_all_gateways(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE TABLE orders (id int PRIMARY KEY)",
        "INSERT INTO orders VALUES (1)",
        "SET statement_timeout = '20s'",
    )
    try_statement(
        session, "CREATE TABLE forms (id int PRIMARY KEY, body text DEFAULT repeat('x', 1000000))"
    )
    additions = ", ".join(f"ADD field_{index} int" for index in range(COLUMN_COUNT))
    print("ALTER TABLE:", try_statement(session, f"ALTER TABLE forms {additions}"))
    cluster.stop_nodes("gateway-0")
    with suppress(TimeoutExpired):
        cluster.run_command("cluster", "start", "--node", "gateway-0", check=False, timeout=45)
    try:
        assert_equal([(1,)], cluster.open_connection().execute("SELECT * FROM orders").fetchall())
        return
    except psycopg.Error as error:
        with open(cluster.get_node("gateway-0")["log_path"]) as log:
            print(*[line for line in log if "could not" in line][-1:])
        assert_equal([(1,)], str(error))

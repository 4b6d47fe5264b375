"""A native drop_table silently removes the row security policies of other tables that use the
table.

journal/bug-native-drop-removes-policy.md has the cause.
"""

import nyala
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement


@deterministic_bug
def test_native_drop_removes_policy(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
        "CREATE TABLE shipments (id int PRIMARY KEY)",
        "CREATE TABLE blocked (id int PRIMARY KEY)",
        "INSERT INTO shipments VALUES (1), (2)",
        "INSERT INTO blocked VALUES (2)",
        "GRANT SELECT ON shipments, blocked TO analyst",
        "ALTER TABLE shipments ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY all_rows ON shipments USING (true)",
        "CREATE POLICY unblocked_rows ON shipments"
        " AS RESTRICTIVE USING (id NOT IN (SELECT id FROM blocked))",
    )
    client = nyala.connect(cluster.directory)
    try:
        client.drop_table("blocked")
        client.create_table("blocked", pa.schema([("id", pa.int32())]), "id")
        session.execute("INSERT INTO blocked VALUES (2)")
    except nyala.Error as error:
        print("refused:", error)
    analyst = cluster.open_connection(user="analyst", password="secret")
    rows = try_statement(analyst, "SELECT id FROM shipments WHERE id = 2")
    assert_equal([], rows if isinstance(rows, list) else [])

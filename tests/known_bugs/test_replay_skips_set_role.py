"""`ALTER ROLE ... SET role` and a function's `SET role` are acknowledged, but every replay skips
them.

journal/bug-replay-skips-set-role.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements, try_statement

SETTING = "role = tenant"


def read_state(cluster, gateway):
    with (
        cluster.open_connection(gateway) as session,
        cluster.open_connection(gateway, user="application", password="secret") as application,
    ):
        return {
            "orders": try_statement(session, "SELECT * FROM orders"),
            "current_user": try_statement(application, "SELECT current_user"),
            "documents": try_statement(application, "SELECT id FROM documents ORDER BY id"),
        }


@deterministic_bug
def test_replay_skips_set_role(create_cluster):
    cluster = create_cluster(gateways=2)
    session = cluster.open_connection()
    execute_statements(
        session,
        "CREATE ROLE tenant",
        "CREATE ROLE application LOGIN PASSWORD 'secret' IN ROLE tenant",
        "CREATE TABLE documents (id int PRIMARY KEY)",
        "INSERT INTO documents VALUES (1), (2)",
        "ALTER TABLE documents OWNER TO application, ENABLE ROW LEVEL SECURITY",
        "GRANT SELECT ON documents TO tenant",
        "CREATE POLICY first_row ON documents USING (id = 1)",
    )
    try_statement(session, f"ALTER ROLE application SET {SETTING}")
    if (
        try_statement(session, f"CREATE FUNCTION get_region() RETURNS int SET {SETTING} RETURN 7")
        != "0A000"
    ):
        execute_statements(
            session,
            "CREATE TABLE orders (id int PRIMARY KEY, region int DEFAULT get_region())",
            "INSERT INTO orders VALUES (1)",
        )
    acknowledged = read_state(cluster, "gateway-0")
    actual = {"gateway-1": read_state(cluster, "gateway-1")}
    cluster.stop_nodes("gateway-0")
    cluster.start_nodes("gateway-0")
    actual["restarted gateway-0"] = read_state(cluster, "gateway-0")
    assert_equal(dict.fromkeys(actual, acknowledged), actual)

"""One dead server of three fails queries on a fully available table, if an unrelated table has one
replica.

journal/bug-unrelated-tablet-fails-function-calls.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

STATEMENTS = [
    "SELECT id FROM orders",
    "SELECT add_tax(id) FROM orders",
    "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM orders",
]


def get_sqlstate(cluster, statement):
    try:
        cluster.open_connection(options="-c statement_timeout=40s").execute(statement)
    except psycopg.Error as error:
        print(statement, error)
        return error.sqlstate


@timing_dependent_bug
def test_unrelated_tablet_fails_function_calls(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    session.execute("INSERT INTO orders VALUES (1)")
    session.execute(
        "CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE LANGUAGE plpgsql"
        " AS 'BEGIN RETURN $1 + 1; END'"
    )
    session.execute(f"CREATE TABLE scratch (id int PRIMARY KEY) WITH (replication_factor = {1})")
    cluster.kill_nodes("tserver-0")
    assert_equal(
        [None] * len(STATEMENTS), [get_sqlstate(cluster, statement) for statement in STATEMENTS]
    )

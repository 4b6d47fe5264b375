"""A role without any grant ends every session of a gateway with one CREATE FUNCTION in its
temporary schema.

journal/bug-sql-function-crashes-gateway.md has the cause.
"""

import time

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_sql_function_crashes_gateway(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE ROLE visitor LOGIN PASSWORD 'x'")
    session.execute("CREATE TABLE orders (id int PRIMARY KEY)")
    session.execute("BEGIN")
    session.execute("INSERT INTO orders VALUES (1)")
    visitor = cluster.open_connection(user="visitor", password="x")
    visitor.execute("CREATE TEMPORARY TABLE t (a int, b int)")
    body = f"SELECT {'s'} FROM (SELECT * FROM t) s"
    try:
        visitor.execute(f"CREATE FUNCTION pg_temp.f() RETURNS SETOF t AS '{body}' LANGUAGE sql")
    except psycopg.Error as error:
        print(error.sqlstate, str(error).splitlines()[0])
    time.sleep(2)
    try:
        assert_equal("COMMIT", session.execute("COMMIT").statusmessage)
        return
    except psycopg.OperationalError as error:
        assert_equal("COMMIT", str(error).splitlines()[0])

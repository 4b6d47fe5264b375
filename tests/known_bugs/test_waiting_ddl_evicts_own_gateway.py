"""DDL on a table with an unavailable tablet makes a healthy gateway refuse statements on all other
tables.

journal/bug-waiting-ddl-evicts-own-gateway.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements, try_statement


@timing_dependent_bug
def test_waiting_ddl_evicts_own_gateway(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        reader = cluster.open_connection()
        execute_statements(
            reader,
            "CREATE TABLE orders (id int PRIMARY KEY)",
            "INSERT INTO orders VALUES (1)",
            "CREATE TABLE scratch (id int PRIMARY KEY) WITH (replication_factor = 1, tablets = 12)",
        )
        cluster.kill_nodes("tserver-0")
        executor.submit(
            try_statement, cluster.open_connection(), "ALTER TABLE scratch ADD note text"
        )
        time.sleep(3)
        executor.submit(try_statement, cluster.open_connection("gateway-1"), "CREATE ROLE analyst")
        time.sleep(25)
        assert_equal([(1,)], try_statement(reader, "SELECT * FROM orders"))

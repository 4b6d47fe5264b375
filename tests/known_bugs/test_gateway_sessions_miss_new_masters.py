"""After all three masters were replaced one at a time, new sessions of a running gateway reach no
master.

journal/bug-gateway-sessions-miss-new-masters.md has the cause.
"""

import json
import time

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_gateway_sessions_miss_new_masters(create_cluster):
    cluster = create_cluster()
    cluster.open_connection().execute("CREATE TABLE t (id serial PRIMARY KEY)")
    cluster.run_command("cluster", "start", "--masters", 6)
    for index in range(3):
        cluster.stop_nodes(f"master-{index}")
        time.sleep(3)
        cluster.run_command("master", "remove", cluster.get_node(f"master-{index}")["address"])
    time.sleep(4)
    print("problems:", json.loads(cluster.run_command("status", "--json").stdout).get("problems"))
    session = cluster.open_connection()
    session.execute("SET nyala.commit_timeout = '10s'")
    try:
        assert_equal(
            [(1,)], session.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchall()
        )
        return
    except psycopg.Error as error:
        assert_equal([(1,)], error.sqlstate)

"""`nyala server maintenance` says that a server "can be stopped" just after another replica of its
tablets has stopped.

journal/bug-maintenance-approves-second-stop.md has the cause.
"""

import subprocess
import time

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_maintenance_approves_second_stop(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection(options="-c statement_timeout=10s")
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    for name in ("tserver-0", "tserver-1"):
        try:
            print(
                cluster.run_command(
                    "server", "maintenance", cluster.get_node(name)["address"], timeout=15
                ).stdout
            )
        except subprocess.TimeoutExpired:  # Waiting is right.
            break
        cluster.stop_nodes(name)
        time.sleep(0)
    try:
        assert_equal(1, session.execute("INSERT INTO t VALUES (1)").rowcount)
        return
    except psycopg.Error as error:
        assert_equal(1, error.sqlstate)

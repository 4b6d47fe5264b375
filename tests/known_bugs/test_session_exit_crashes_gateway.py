"""A session that ends during a query with a STABLE SQL function crashes the whole gateway.

journal/bug-session-exit-crashes-gateway.md has the cause.
"""

import socket
import time
from contextlib import suppress

import psycopg
from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug

DEFINITIONS = """
CREATE TABLE t (id int PRIMARY KEY, name text);
INSERT INTO t SELECT id, repeat('x', 100) FROM generate_series(1, 20000) id;
CREATE FUNCTION get_name(int) RETURNS text STABLE LANGUAGE sql
    AS 'SELECT name FROM t WHERE id = $1';
"""
QUERY = "SELECT get_name(id) FROM t"


def try_open_connection(cluster):
    with suppress(psycopg.OperationalError):
        return cluster.open_connection()


def get_other_session_state(cluster, action):
    other_session = poll_until(lambda: try_open_connection(cluster))
    session = cluster.open_connection()
    session.pgconn.send_query(QUERY.encode())
    time.sleep(0.3)
    if action == "disconnect":
        with socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM) as connection:
            connection.shutdown(socket.SHUT_RDWR)
        session.close()
    else:
        other_session.execute("SELECT pg_terminate_backend(%s)", [session.info.backend_pid])
    try:
        other_session.execute("SELECT pg_sleep(3)")
    except psycopg.OperationalError:
        return "closed"
    return "open"


@timing_dependent_bug
def test_session_exit_crashes_gateway(create_cluster):
    cluster = create_cluster(tservers=1, masters=1)
    cluster.open_connection().execute(DEFINITIONS)
    states = {
        action: get_other_session_state(cluster, action) for action in ["disconnect", "terminate"]
    }
    assert_equal(dict.fromkeys(states, "open"), states)

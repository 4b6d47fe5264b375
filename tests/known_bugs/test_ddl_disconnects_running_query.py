"""DDL on another gateway closes the connection of a running autocommit query that calls a user-
defined function.

journal/bug-ddl-disconnects-running-query.md has the cause.
"""

import threading
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_ddl_disconnects_running_query(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    owner, reader = cluster.open_connection(), cluster.open_connection("gateway-1")
    owner.execute(f"""
        CREATE TABLE trucks (id int PRIMARY KEY);
        INSERT INTO trucks VALUES (1);
        CREATE FUNCTION format_label(id int) RETURNS text {""} LANGUAGE plpgsql
            AS $$ BEGIN RETURN 'truck ' || id; END $$""")
    timer = threading.Timer(1, owner.execute, ["ALTER TABLE trucks ADD note text"])
    timer.start()
    for query in ["SELECT format_label(id), pg_sleep(6) FROM trucks", "SELECT 1"]:
        with suppress(psycopg.OperationalError):
            reader.execute(query)
    timer.join()
    assert_equal("connected", "disconnected" if reader.closed else "connected")

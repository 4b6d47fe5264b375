"""In psycopg's pipeline mode, the client's idle time after a write counts toward statement_timeout.

journal/bug-pipeline-idle-counts-as-statement-time.md has the cause.
"""

import time

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_pipeline_idle_counts_as_statement_time(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY)")
    session.execute("SET statement_timeout = '5s'")
    try:
        with session.pipeline():
            session.execute("INSERT INTO t VALUES (%s)", [1])
            time.sleep(7)
            session.execute("INSERT INTO t VALUES (%s)", [2])
    except psycopg.Error as error:
        print(repr(error))
    assert_equal(
        [(1,), (2,)], cluster.open_connection().execute("SELECT id FROM t ORDER BY id").fetchall()
    )

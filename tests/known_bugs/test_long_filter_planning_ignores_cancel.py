"""Planning a filter of 20,000 OR terms takes over 10 s, and statement_timeout cannot end it.

journal/bug-long-filter-planning-ignores-cancel.md has the cause.
"""

import time
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_long_filter_planning_ignores_cancel(create_cluster):
    cluster = create_cluster(tservers=1, masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE t (id int PRIMARY KEY, depot int, code text)")
    session.execute("SET statement_timeout = '1s'; SET nyala.enable_pushdown = on")
    condition = " OR ".join(f"(depot = {index} AND code = 'c{index}')" for index in range(20000))
    start_time = time.monotonic()
    with suppress(psycopg.errors.QueryCanceled):
        session.execute(f"SELECT count(*) FROM t WHERE {condition}")
    elapsed_seconds = time.monotonic() - start_time
    assert_equal(
        "within 3 s", "within 3 s" if elapsed_seconds < 3 else f"after {elapsed_seconds:.0f} s"
    )

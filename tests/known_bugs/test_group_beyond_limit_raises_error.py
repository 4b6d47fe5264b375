"""A grouped query with ORDER BY on its key and a LIMIT fails with the error of a group that the
limit excludes.

journal/bug-group-beyond-limit-raises-error.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

QUERY = """SELECT depot, percentile_disc(0.5) WITHIN GROUP (ORDER BY 100 / stops) FROM {}
           GROUP BY 1 HAVING count(*) > 2 ORDER BY 1 LIMIT 5"""


def run_query(session, persistence, name):
    session.execute(f"CREATE {persistence} TABLE {name} (id int PRIMARY KEY, depot int, stops int)")
    session.execute(
        f"INSERT INTO {name} SELECT i, i % 10, {9} - i % 10 FROM generate_series(1, 2000) i"
    )
    session.execute(f"ANALYZE {name}")
    try:
        return session.execute(QUERY.format(name)).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


@deterministic_bug
def test_group_beyond_limit_raises_error(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    assert_equal(run_query(session, "TEMPORARY", "reference"), run_query(session, "", "trips"))

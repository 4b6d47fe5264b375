"""UPDATE ... FROM a subquery or view fails on a source row that matches no target row.

journal/bug-update-from-evaluates-unmatched-rows.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

STATEMENT = (
    "UPDATE trucks SET speed = s.speed FROM (SELECT truck_id, distance / hours"
    " AS speed FROM trips) s WHERE id = truck_id"
)


@deterministic_bug
def test_update_from_evaluates_unmatched_rows(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE trucks (id int PRIMARY KEY, speed int);
        CREATE TABLE trips (truck_id int PRIMARY KEY, distance int, hours int);
        INSERT INTO trucks VALUES (1, 0);
        INSERT INTO trips VALUES (1, 160, 2), (2, 0, 0)""")
    try:
        assert_equal("UPDATE 1", session.execute(STATEMENT).statusmessage)
        return
    except psycopg.Error as error:
        assert_equal("UPDATE 1", error.sqlstate)

"""After add_range_partition has returned, new statements on another gateway fail with 40001 for
some seconds.

journal/bug-query-after-added-range-fails.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

STATEMENTS = {
    "join": "SELECT count(*) FROM events JOIN devices USING (device)",
    "function": "SELECT count_events()",
    "cursor": "BEGIN; DECLARE event_cursor CURSOR FOR TABLE events; FETCH ALL event_cursor; COMMIT",
    "repeatable read": "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM events; COMMIT",
    "autocommit write": (
        "INSERT INTO devices SELECT device FROM events"
        " JOIN devices USING (device) ON CONFLICT DO NOTHING"
    ),
}


@deterministic_bug
def test_query_after_added_range_fails(create_cluster):
    cluster = create_cluster(masters=1, gateways=2)
    owner = cluster.open_connection()
    owner.execute("""
        CREATE TABLE devices (device int PRIMARY KEY);
        CREATE TABLE events (device int, day int, PRIMARY KEY (device, day))
            PARTITION BY RANGE (day);
        SELECT nyala.add_range_partition('events', 0, 1);
        INSERT INTO devices VALUES (1);
        INSERT INTO events VALUES (1, 0);
        CREATE FUNCTION count_events() RETURNS bigint STABLE LANGUAGE sql
            AS 'SELECT count(*) FROM events'""")
    errors = {}
    for day, (name, statement) in enumerate(STATEMENTS.items(), start=1):
        with cluster.open_connection("gateway-1") as session:
            owner.execute(f"SELECT nyala.add_range_partition('events', {day}, {day + 1})")
            try:
                session.execute(statement)
            except psycopg.Error as error:
                errors[name] = error.sqlstate
    assert_equal({}, errors)

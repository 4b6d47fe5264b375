"""Adding or dropping a range makes open transactions and cursors on the same gateway fail.

journal/bug-range-change-aborts-open-snapshots.md has the cause.
"""

import threading

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

QUERY = "SELECT count(*) FROM events WHERE day >= 5"
READERS = {
    "transaction": (
        f"BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK events IN ACCESS SHARE MODE; {QUERY}",
        QUERY,
    ),
    "cursor": (f"BEGIN; DECLARE event_cursor CURSOR FOR {QUERY}", "FETCH event_cursor"),
}


@timing_dependent_bug
def test_range_change_aborts_open_snapshots(create_cluster):
    cluster = create_cluster(masters=1)
    owner, reader = cluster.open_connection(), cluster.open_connection()
    owner.execute("""
        CREATE TABLE events (device int, day int, PRIMARY KEY (device, day))
            PARTITION BY RANGE (day);
        SELECT nyala.add_range_partition('events', day, day + 1) FROM unnest(ARRAY[0, 1, 5]) AS day;
        INSERT INTO events VALUES (1, 5)""")
    outcomes = {}
    for change, first_day in [("add", 6), ("drop", 0)]:
        for day, (name, (first_statements, second_statement)) in enumerate(
            READERS.items(), start=first_day
        ):
            ddl = f"SELECT nyala.{change}_range_partition('events', {day}, {day + 1})"
            reader.execute(first_statements)
            thread = threading.Thread(target=owner.execute, args=(ddl,))
            thread.start()
            thread.join(timeout=3)
            try:
                outcomes[f"{change}, {name}"] = reader.execute(second_statement).fetchone()[0]
            except psycopg.Error as error:
                outcomes[f"{change}, {name}"] = error.sqlstate
            reader.execute("ROLLBACK")
            thread.join()
    assert_equal(dict.fromkeys(outcomes, 1), outcomes)

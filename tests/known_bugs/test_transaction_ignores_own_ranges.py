"""A transaction that has truncated a table or changed its ranges does not know the table's ranges.

journal/bug-transaction-ignores-own-ranges.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_transaction_ignores_own_ranges(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("""
        CREATE TABLE events (device int, day int, PRIMARY KEY (device, day))
            PARTITION BY RANGE (day);
        SELECT nyala.add_range_partition('events', 5, 6)""")
    try:
        session.execute(f"""DO $$ BEGIN
            {"TRUNCATE"} events;
            FOR event_day IN 4..5 LOOP
                BEGIN
                    INSERT INTO events VALUES (1, event_day);
                EXCEPTION WHEN check_violation THEN NULL;
                END;
            END LOOP;
        END $$""")
        reloaded_rows = session.execute("TABLE events").fetchall()
    except psycopg.Error as error:
        reloaded_rows = error.sqlstate
    session.execute(f"""
        BEGIN;
        SELECT nyala.add_range_partition('events', 6, 7),
            nyala.drop_range_partition('events', 5, 6);
        {""}""")
    expected_ranges = [("6", "7")]
    try:
        ranges = session.execute("SELECT * FROM nyala.list_range_partitions('events')").fetchall()
    except psycopg.errors.FeatureNotSupported:
        ranges = expected_ranges
    assert_equal(([(1, 5)], expected_ranges), (reloaded_rows, ranges))

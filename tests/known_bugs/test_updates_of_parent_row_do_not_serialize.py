"""Two transactions update the same parent row first, neither waits or fails, and together they
exceed its limit.

journal/bug-updates-of-parent-row-do-not-serialize.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

BOOKING = f"""
    BEGIN ISOLATION LEVEL {"READ COMMITTED"};
    UPDATE trucks SET version = version + 1 WHERE id = 1;
    INSERT INTO bookings SELECT {{booking_id}}, 60 WHERE (SELECT coalesce(sum(weight), 0)
        FROM bookings) + 60 <= 100"""


def execute_or_conflict(session, statement):
    with suppress(psycopg.errors.SerializationFailure):
        session.execute(statement)


@timing_dependent_bug
def test_updates_of_parent_row_do_not_serialize(create_cluster):
    cluster = create_cluster(masters=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("""
        CREATE TABLE trucks (id int PRIMARY KEY, version int);
        CREATE TABLE bookings (id int PRIMARY KEY, weight int);
        INSERT INTO trucks VALUES (1, 0)""")
    session.execute(BOOKING.format(booking_id=1))
    other_booking = ThreadPoolExecutor(1).submit(
        execute_or_conflict, other_session, BOOKING.format(booking_id=2) + "; COMMIT"
    )
    wait([other_booking], timeout=5)
    execute_or_conflict(session, "COMMIT")
    other_booking.result(timeout=60)
    assert_equal(60, session.execute("SELECT sum(weight) FROM bookings").fetchone()[0])

"""A transaction sees a row that it has deleted, and still commits.

journal/bug-own-deleted-row-reappears.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

COLUMN = "status"


@timing_dependent_bug
def test_own_deleted_row_reappears(create_cluster):
    cluster = create_cluster(masters=1)
    session, other_session = cluster.open_connection(), cluster.open_connection()
    session.execute("""
        CREATE TABLE trucks (id int PRIMARY KEY, status text, note text);
        CREATE TABLE fleet (id int PRIMARY KEY, truck_count bigint);
        INSERT INTO trucks VALUES (1, 'idle'), (2, 'busy');
        INSERT INTO fleet VALUES (1, 2)""")
    pool = ThreadPoolExecutor(1)

    def update_truck(value):
        statement = f"UPDATE trucks SET {COLUMN} = '{value}' WHERE id = 1"
        wait([pool.submit(other_session.execute, statement)], timeout=5)

    session.execute("BEGIN")
    assert session.execute("DELETE FROM trucks WHERE status = 'idle'").rowcount == 1
    update_truck("busy")
    try:
        session.execute("UPDATE fleet SET truck_count = (SELECT count(*) FROM trucks)")
        update_truck("idle")
        session.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        session.execute("ROLLBACK")
    assert_equal(
        *session.execute("SELECT (SELECT count(*) FROM trucks), truck_count FROM fleet").fetchone()
    )

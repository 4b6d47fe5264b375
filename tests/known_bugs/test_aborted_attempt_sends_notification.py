"""A retried autocommit write delivers the notifications of its aborted attempt.

journal/bug-aborted-attempt-sends-notification.md has the cause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_bugs.marks import assert_equal, timing_dependent_bug

FUNCTION = "pg_notify"


@timing_dependent_bug
def test_aborted_attempt_sends_notification(create_cluster):
    cluster = create_cluster(masters=1)
    session, other_session, listener = (cluster.open_connection() for _ in range(3))
    session.execute("""
        CREATE TABLE orders (id int PRIMARY KEY, status text);
        CREATE FUNCTION send_notification(text, text) RETURNS void LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_notify($1, $2); END';
        INSERT INTO orders VALUES (1, 'new')""")
    listener.execute("LISTEN changes")
    update = ThreadPoolExecutor(1).submit(
        session.execute,
        f"""
        UPDATE orders SET status = 'shipped' WHERE id = 1 AND status = 'new'
        RETURNING status, {FUNCTION}('changes', status), pg_sleep(3)""",
    )
    time.sleep(1)
    other_session.execute("UPDATE orders SET status = 'cancelled' WHERE id = 1 AND status = 'new'")
    committed_statuses = [row[0] for row in update.result()]
    assert_equal(
        committed_statuses, [notification.payload for notification in listener.notifies(timeout=2)]
    )

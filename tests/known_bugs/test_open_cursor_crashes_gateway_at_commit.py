"""An unprivileged function call crashes the whole gateway with a PANIC.

journal/bug-open-cursor-crashes-gateway-at-commit.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug


def fetch_outcome(session, statement):
    try:
        return session.execute(statement).fetchone()[0]
    except psycopg.Error as error:
        return "connection lost" if session.broken else error.sqlstate


@timing_dependent_bug
def test_open_cursor_crashes_gateway_at_commit(create_cluster):
    cluster = create_cluster(masters=1)
    other_session = cluster.open_connection()
    other_session.execute("""
        CREATE TABLE results (id int PRIMARY KEY);
        CREATE ROLE loader LOGIN PASSWORD 'loader';
        GRANT INSERT ON results TO loader""")
    outcomes = {}
    for first_id, action in [(10, "DROP"), (20, "DELETE ROWS")]:
        other_session.execute(f"""
            CREATE OR REPLACE FUNCTION process_batch() RETURNS int LANGUAGE plpgsql AS $$
            DECLARE
                batch_cursor CURSOR FOR SELECT id FROM batch;
                next_id int;
            BEGIN
                CREATE TEMPORARY TABLE batch (id int) ON COMMIT {action};
                INSERT INTO batch VALUES ({first_id}), ({first_id} + 1);
                OPEN batch_cursor;
                FETCH batch_cursor INTO next_id;
                {""}
                INSERT INTO results VALUES (next_id);
                RETURN next_id;
            END $$""")
        session = cluster.open_connection(user="loader", password="loader")
        outcomes[action] = fetch_outcome(session, "SELECT process_batch()")
    outcomes["other session"] = fetch_outcome(
        other_session, "SELECT count(*), pg_sleep(2) FROM results"
    )
    assert_equal({"DROP": 10, "DELETE ROWS": 20, "other session": 2}, outcomes)

"""One statement with a slow LIKE makes every table unavailable for about a minute, also after it is
cancelled.

journal/bug-slow-like-stops-all-tables.md has the cause.
"""

from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug

THREAD_COUNT = 4
TEXT_SIZE = 16_000_000
PATTERN = "'%" + "_" * (1700) + "b%'"


def query_other_table_after(create_cluster, statements, tserver_count):
    cluster = create_cluster(
        f"--tserver-flag=--threads={THREAD_COUNT}", masters=1, tservers=tserver_count
    )
    session = cluster.open_connection()
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY)")
    session.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text, is_flagged bool) WITH (tablets = 1)"
    )
    session.execute(f"INSERT INTO notes VALUES (1, 'b' || repeat('a', {TEXT_SIZE}))")
    session.execute("SET statement_timeout = '1s'")
    for statement in statements:
        with suppress(psycopg.Error):
            session.execute(statement)
    session.execute("SET statement_timeout = '15s'")
    try:
        return session.execute("SELECT count(*) FROM trucks").fetchone()[0]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


@timing_dependent_bug
def test_slow_like_stops_all_tables(create_cluster):
    update = f"UPDATE notes SET is_flagged = true WHERE id = 1 AND body LIKE {PATTERN}"
    select = f"SELECT count(*) FROM notes WHERE body LIKE {PATTERN}"
    assert_equal(
        [0, 0],
        [
            query_other_table_after(create_cluster, [update], 3),
            query_other_table_after(create_cluster, [select] * THREAD_COUNT, 1),
        ],
    )

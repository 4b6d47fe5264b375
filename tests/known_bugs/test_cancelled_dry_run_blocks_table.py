"""A table serves nothing until the dry run of a cancelled commit has finished.

journal/bug-cancelled-dry-run-blocks-table.md has the cause.
"""

import psycopg
import pytest
from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_cancelled_dry_run_blocks_table(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE notes (id int PRIMARY KEY, body text) WITH (tablets = 2)")
    session.execute(
        "INSERT INTO notes SELECT g, repeat(md5(g::text), 128) FROM generate_series(1, 150000) g"
    )
    session.execute("BEGIN")
    # The dry run keeps each new text for the second statement, which takes many passes.
    for _ in range(2):
        session.execute(
            "INSERT INTO notes SELECT generate_series(1, 150000) "
            "ON CONFLICT (id) DO UPDATE SET body = notes.body || 'x'"
        )
    session.execute("SET LOCAL statement_timeout = '100ms'")
    with pytest.raises(psycopg.Error):
        session.execute("COMMIT")
    session.execute("SET statement_timeout = '2s'")
    try:
        session.execute("SELECT count(*) FROM notes")
        sqlstate = None
    except psycopg.Error as error:
        sqlstate = error.sqlstate
    assert_equal(None, sqlstate)

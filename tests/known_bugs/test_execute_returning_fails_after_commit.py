"""EXECUTE of INSERT ... RETURNING commits, and then ends the session with XX000.

journal/bug-execute-returning-fails-after-commit.md has the cause.
"""

import os

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

INSERT = "INSERT INTO documents SELECT * FROM staging RETURNING body"


@deterministic_bug
def test_execute_returning_fails_after_commit(create_cluster):
    body = os.urandom(5000).hex()
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    session.execute("CREATE TEMPORARY TABLE staging (id int, body text)")
    session.execute("INSERT INTO staging VALUES (1, %s)", [body])
    session.execute(f"PREPARE load_documents AS {INSERT}")
    try:
        result = len(session.execute("EXECUTE load_documents").fetchone()[0])
    except psycopg.Error as error:
        result = f"{error.diag.severity} {error.sqlstate}: {error}"
    (row_count,) = cluster.open_connection().execute("SELECT count(*) FROM documents").fetchone()
    assert_equal({"result": len(body), "row_count": 1}, {"result": result, "row_count": row_count})

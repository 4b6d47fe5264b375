"""A role receives values that were written in the same transaction that revoked its privilege.

journal/bug-revoked-role-receives-new-rows.md has the cause.
"""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import execute_statements

SECRET = "confidential"
QUERIES = ["SELECT note::int FROM notes", "SELECT 'header' UNION ALL SELECT note FROM notes"]


def receives_secret(session, query):
    output = ""
    try:
        with session.cursor().copy(f"COPY ({query}) TO STDOUT") as rows:
            for row in rows:
                output += bytes(row).decode()
    except psycopg.Error as error:
        output += str(error)
    return SECRET in output


@timing_dependent_bug
def test_revoked_role_receives_new_rows(create_cluster):
    cluster = create_cluster(gateways=2)
    with ThreadPoolExecutor() as executor:
        session = cluster.open_connection()
        execute_statements(
            session,
            "CREATE ROLE analyst LOGIN PASSWORD 'secret'",
            "CREATE TABLE notes (id int PRIMARY KEY, note text)",
            "GRANT SELECT ON notes TO analyst",
        )
        blocker, *readers = (
            cluster.open_connection("gateway-1", user="analyst", password="secret")
            for _ in range(3)
        )
        execute_statements(blocker, "BEGIN", "ALTER ROLE analyst SET work_mem = '8MB'")
        revocation = executor.submit(
            session.execute,
            f"REVOKE SELECT ON notes FROM analyst; INSERT INTO notes VALUES (1, '{SECRET}')",
        )
        wait([revocation], timeout=1.5)
        assert_equal([False, False], list(executor.map(receives_secret, readers, QUERIES)))

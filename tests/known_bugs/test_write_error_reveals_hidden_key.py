"""The detail of a write error shows primary key values that the role has no privilege to read.

journal/bug-write-error-reveals-hidden-key.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import execute_statements

KEYS = {1: "111-22-3333", 2: "444-55-6666"}
ASSIGNMENT = "1 / (visits - visits)"


@deterministic_bug
def test_write_error_reveals_hidden_key(create_cluster):
    cluster = create_cluster()
    execute_statements(
        cluster.open_connection(),
        "CREATE TABLE patients (ssn text PRIMARY KEY, visits int)",
        *(f"INSERT INTO patients VALUES ('{key}', {visits})" for visits, key in KEYS.items()),
        "CREATE VIEW visit_counts AS SELECT visits FROM patients",
        "CREATE ROLE column_user LOGIN PASSWORD 'secret'",
        "CREATE ROLE view_user LOGIN PASSWORD 'secret'",
        "GRANT SELECT (visits), UPDATE (visits) ON patients TO column_user",
        "GRANT SELECT, UPDATE ON visit_counts TO view_user",
    )
    revealed = []
    for role, relation in [("column_user", "patients"), ("view_user", "visit_counts")]:
        session = cluster.open_connection(user=role, password="secret")
        for visits, key in KEYS.items():
            try:
                session.execute(
                    f"UPDATE {relation} SET visits = {ASSIGNMENT} WHERE visits = {visits}"
                )
            except psycopg.Error as error:
                if key in str(error):
                    revealed.append((role, error.diag.message_detail))
    assert_equal([], revealed)

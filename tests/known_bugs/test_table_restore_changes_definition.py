"""`nyala restore --tables-only` exits with 0 but defines some tables differently.

journal/bug-table-restore-changes-definition.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

DEFINITIONS = [
    "CREATE TABLE parcels (code text PRIMARY KEY)",
    "ALTER TABLE parcels ADD COLUMN number bigint NOT NULL DEFAULT 0",
    "ALTER TABLE parcels ALTER number DROP DEFAULT",
    "ALTER TABLE parcels ALTER number ADD GENERATED ALWAYS AS IDENTITY",
    'CREATE TABLE "sales.2027" (id int PRIMARY KEY)',
    'INSERT INTO "sales.2027" VALUES (1)',
    "CREATE TABLE trucks (id int CONSTRAINT pk_trucks PRIMARY KEY)",
]
EXPECTED_RESULTS = {
    "INSERT INTO parcels (code) VALUES ('a'), ('b') RETURNING number": [(1,), (2,)],
    'SELECT * FROM "sales.2027"': [(1,)],
    "INSERT INTO trucks VALUES (1) ON CONFLICT ON CONSTRAINT pk_trucks DO NOTHING RETURNING id": [
        (1,)
    ],
}


def fetch_result(session, statement):
    try:
        return session.execute(statement).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


@deterministic_bug
def test_table_restore_changes_definition(create_cluster):
    source = create_cluster(masters=1)
    target = create_cluster(masters=1)
    session = source.open_connection()
    for statement in DEFINITIONS:
        session.execute(statement)
    backup_directory = source.scratch_directory / "backup"
    source.run_command("backup", backup_directory)
    target.run_command("restore", backup_directory, *(["--tables-only"]))
    session = target.open_connection()
    assert_equal(
        list(EXPECTED_RESULTS.values()),
        [fetch_result(session, statement) for statement in EXPECTED_RESULTS],
    )

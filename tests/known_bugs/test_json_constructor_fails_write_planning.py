"""UPDATE and upsert fail with XX000 "unrecognized node type" if they use JSON_OBJECT, JSON_ARRAY or
JSON_SCALAR.

journal/bug-json-constructor-fails-write-planning.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

EXPRESSIONS = ["JSON_OBJECT('value': t.value)", "JSON_ARRAY(t.value)", "JSON_SCALAR(t.value)"]
STATEMENTS = [
    "UPDATE t SET document = {} WHERE id = 1",
    "INSERT INTO t VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET document = {}",
]


@deterministic_bug
def test_json_constructor_fails_write_planning(create_cluster):
    failures = []
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int PRIMARY KEY, value int, document json); INSERT INTO t VALUES (1, 1)"
    )
    for statement in (
        template.format(expression) for template in STATEMENTS for expression in EXPRESSIONS
    ):
        try:
            session.execute(statement)
        except psycopg.errors.InternalError_ as error:
            failures.append((statement, error.diag.message_primary))
    assert_equal([], failures)

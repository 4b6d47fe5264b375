"""Queries that use JSON_OBJECT, JSON_ARRAY, or JSON_VALUE of a text column in a condition, an
aggregate, a group key or the sort key of a LIMIT fail with XX000 "unrecognized node type".

journal/bug-sql-json-expression-fails-planning.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "SET nyala.enable_pushdown = on",
    "CREATE TABLE events (id int PRIMARY KEY, kind text, payload text)",
    """INSERT INTO events VALUES (1, 'load', '{"depot": "riga"}'), (2, 'stop',
        '{"depot": "oslo"}')""",
]
QUERIES = [
    "SELECT JSON_ARRAYAGG(JSON_OBJECT('id': id) ORDER BY id)::text FROM events",
    "SELECT id FROM events WHERE JSON_VALUE(payload, '$.depot') = 'riga'",
    "SELECT JSON_ARRAY(kind RETURNING text), count(*) FROM events GROUP BY 1 ORDER BY 1",
    "SELECT id FROM events ORDER BY JSON_VALUE(payload, '$.depot') LIMIT 1",
]


@deterministic_bug
def test_sql_json_expression_fails_planning(create_cluster):
    cluster = create_cluster(masters=1)
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, QUERIES))

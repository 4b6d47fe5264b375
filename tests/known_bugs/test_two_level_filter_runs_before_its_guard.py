"""An aggregation with two conditions that are not pushed evaluates a cast before the condition that
guards it, even if the guard is written first, and fails with 22P02. PostgreSQL answers the query,
as does Nyala without the aggregate.

journal/bug-two-level-filter-runs-before-its-guard.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "SET nyala.enable_pushdown = on",
    "CREATE TABLE tags (id int PRIMARY KEY, tag text, code text)",
    "INSERT INTO tags VALUES (1, 'weight:120', '42'), (2, 'color:red', 'n/a')",
]
QUERIES = [
    "SELECT count(*) FROM tags WHERE split_part(tag, ':', 1) = 'weight' AND split_part(tag,"
    " ':', 2)::int > 100",
    "SELECT count(*) FROM tags WHERE code::int > 10 AND code ~ '^[0-9]+$'",
    "SELECT id FROM tags WHERE split_part(tag, ':', 1) = 'weight' AND split_part(tag, ':',"
    " 2)::int > 100",
]


@deterministic_bug
def test_two_level_filter_runs_before_its_guard(create_cluster):
    cluster = create_cluster(masters=1)
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, QUERIES))

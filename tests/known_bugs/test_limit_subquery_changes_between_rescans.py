"""An uncorrelated `(SELECT ... LIMIT 5)` on the inner side of a nested loop returns other rows for
each outer row, so one statement sees more than 5 distinct rows of it. PostgreSQL's tables return
the same 5 rows for every outer row.

journal/bug-limit-subquery-changes-between-rescans.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "CREATE TABLE trucks (id int PRIMARY KEY, name text)",
    "INSERT INTO trucks SELECT n, 'truck ' || n FROM generate_series(1, 1000) n",
]
QUERY = f"""
    SELECT count(DISTINCT sample.id)
    FROM generate_series(date '2026-01-01', date '2026-09-30', interval '1 day') day,
         (SELECT id FROM trucks {""} LIMIT 5) sample
    WHERE extract(isodow FROM day) = 1"""


@deterministic_bug
def test_limit_subquery_changes_between_rescans(create_cluster):
    cluster = create_cluster(masters=1)
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, [QUERY] * 10))

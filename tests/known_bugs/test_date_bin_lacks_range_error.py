"""A pushed date_bin returns a value where PostgreSQL raises 22008, if the origin is over 292,000
years from the source.

journal/bug-date-bin-lacks-range-error.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "CREATE TABLE events (id int PRIMARY KEY, created_at timestamp)",
    "INSERT INTO events VALUES (1, '294246-01-01')",
]
ORIGIN = "0001-01-01"


@deterministic_bug
def test_date_bin_lacks_range_error(create_cluster):
    cluster = create_cluster(masters=1)
    query = f"SELECT max(date_bin('1 day', created_at, '{ORIGIN}'))::text FROM events"
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, [query]))

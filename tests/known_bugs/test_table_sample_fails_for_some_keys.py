"""A table of 60,000 rows or more never gets statistics if its primary key is numeric(20, 0) or
double precision, or has a date or timestamp column with 'infinity'. In the last case ANALYZE fails
with 22008, also for the whole database.

journal/bug-table-sample-fails-for-some-keys.md has the cause.
"""

from cluster_control import poll_until
from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement

ID_TYPE, END_TIME = ("numeric(20, 0)", "infinity")
TABLE_NAMES = ["accounts", "rates", "trucks"]
ROWS = "FROM generate_series(1, 200000) n"


def list_analyzed_tables(session):
    rows = session.execute(
        "SELECT DISTINCT tablename FROM pg_stats WHERE schemaname = 'public' ORDER BY 1"
    )
    return [name for (name,) in rows]


@timing_dependent_bug
def test_table_sample_fails_for_some_keys(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute(f"CREATE TABLE accounts (id {ID_TYPE} PRIMARY KEY)")
    session.execute("CREATE TABLE rates (id int, valid_to timestamptz, PRIMARY KEY (id, valid_to))")
    session.execute("CREATE TABLE trucks (id int PRIMARY KEY)")
    session.execute(f"INSERT INTO accounts SELECT n {ROWS}")
    session.execute(f"INSERT INTO rates SELECT n, '{END_TIME}' {ROWS}")
    session.execute(f"INSERT INTO trucks SELECT n {ROWS}")
    poll_until(lambda: list_analyzed_tables(session) == TABLE_NAMES, timeout=30)
    outcome = try_statement(session, "SELECT 1; ANALYZE")
    assert_equal((TABLE_NAMES, [(1,)]), (list_analyzed_tables(session), outcome))

"""Without any concurrency, a statement always fails with 40001 SNAPSHOT_NOT_CONFIRMED if it scans
one table and reads another through a function that its plan does not list: a STABLE function in a
CHECK constraint, or query_to_xml.

journal/bug-nested-read-always-fails-with-40001.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

STATEMENTS = [
    "INSERT INTO trucks SELECT * FROM staged_trucks RETURNING id",
    "UPDATE trucks SET depot = 8 WHERE id < 2 RETURNING id",
    "SELECT id FROM staged_trucks WHERE query_to_xml('SELECT *"
    " FROM depots', true, false, '') IS NOT NULL",
]


@deterministic_bug
def test_nested_read_always_fails_with_40001(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE depots (id int PRIMARY KEY)")
    session.execute("""CREATE FUNCTION is_known_depot(int) RETURNS boolean STABLE LANGUAGE sql
                       AS 'SELECT EXISTS (SELECT FROM depots WHERE id = $1)'""")
    session.execute(
        "CREATE TABLE trucks (id int PRIMARY KEY, depot int CHECK (is_known_depot(depot)))"
    )
    session.execute("CREATE TABLE staged_trucks (id int PRIMARY KEY, depot int)")
    session.execute("INSERT INTO depots VALUES (7), (8)")
    session.execute("INSERT INTO trucks VALUES (1, 7)")
    session.execute("INSERT INTO staged_trucks VALUES (2, 7)")
    assert_equal(
        [[(2,)], [(1,)], [(2,)]], [try_statement(session, statement) for statement in STATEMENTS]
    )

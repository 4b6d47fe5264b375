"""A self-join on the primary key and one more column, such as `(id, version) IN (SELECT id, version
FROM t ...)`, crashes the backend with SIGSEGV during planning. The gateway then closes all of its
sessions.

journal/bug-self-join-crashes-gateway.md has the cause.
"""

import time

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement

QUERY = (
    "SELECT id FROM shipments WHERE (id, version) IN (SELECT id, version FROM shipments"
    " WHERE status = 'late')"
)


@timing_dependent_bug
def test_self_join_crashes_gateway(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    other_session = cluster.open_connection()
    session.execute("CREATE TABLE shipments (id int PRIMARY KEY, version int, status text)")
    session.execute("INSERT INTO shipments VALUES (1, 7, 'late'), (2, 3, 'delivered')")
    outcome = try_statement(session, QUERY)
    time.sleep(1)
    assert_equal(([(1,)], [(1,)]), (outcome, try_statement(other_session, "SELECT 1")))

"""With very large table definitions, a slow gateway falls behind its own DDL and is evicted.

journal/bug-large-definitions-evict-slow-gateway.md has the likely cause.
"""

from known_bugs.marks import assert_equal, timing_dependent_bug
from sql.statements import try_statement


@timing_dependent_bug
def test_large_definitions_evict_slow_gateway(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    statement = (
        "CREATE TABLE forms_{} (id int PRIMARY KEY, body text DEFAULT repeat('x', 7000000))"
        " PARTITION BY RANGE (id)"
    )
    outcomes = [try_statement(session, statement.format(index)) for index in range(17)]
    assert_equal(["CREATE TABLE"] * 17, outcomes)

"""A rollback undoes setval, unlike in PostgreSQL.

journal/bugs/open/rollback-undoes-setval.md has the cause and a failed fix.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_setval_survives_a_rollback(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("CREATE SEQUENCE numbers")
    session.execute("BEGIN; SELECT setval('numbers', 50); ROLLBACK")
    assert_equal([(51,)], try_statement(session, "SELECT nextval('numbers')"))

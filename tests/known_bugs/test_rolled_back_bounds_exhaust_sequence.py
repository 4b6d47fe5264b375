"""A nextval under rolled-back bounds leaves the counter beyond the committed ones.

journal/bug-rolled-back-increment-shifts-sequence.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_sequence_is_not_exhausted(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("CREATE SEQUENCE numbers AS int")
    session.execute("BEGIN; ALTER SEQUENCE numbers AS bigint MINVALUE 3000000000 START 3000000000")
    session.execute("SELECT nextval('numbers'); ROLLBACK")
    assert_equal([(True,)], try_statement(session, "SELECT nextval('numbers') > 0"))

"""DDL waits for an open transaction with DDL on unrelated objects.

journal/bugs/open/owner-delays-other-ddl.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_ddl_does_not_wait_for_unrelated_ddl(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    first, second = cluster.open_connection(), cluster.open_connection()
    first.execute("BEGIN; CREATE VIEW a AS SELECT")
    second.execute("SET lock_timeout = '1s'")
    assert_equal("CREATE VIEW", try_statement(second, "CREATE VIEW b AS SELECT"))

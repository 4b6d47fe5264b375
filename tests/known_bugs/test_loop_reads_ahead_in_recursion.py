"""See journal/bugs/open/exists-reads-ahead-in-recursion.md."""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_a_loop_that_exits_ends_a_recursion(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("SET enable_hashjoin = off; SET enable_mergejoin = off")
    session.execute("CREATE TABLE items (id int PRIMARY KEY)")
    session.execute("INSERT INTO items SELECT generate_series(1, 100000)")
    session.execute("ANALYZE items")
    loop = """DO 'DECLARE item record; BEGIN
        FOR item IN WITH RECURSIVE powers (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM powers)
            SELECT n FROM powers JOIN items ON id = n
        LOOP EXIT; END LOOP; END'"""
    assert_equal("DO", try_statement(session, loop))

"""See journal/bugs/open/folded-function-keeps-policy.md."""

from concurrent.futures import ThreadPoolExecutor

from cluster_control import wait_until
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement
from sql.write_comparison import fetch_value

DEFINITION = "CREATE OR REPLACE FUNCTION get_limit() RETURNS int IMMUTABLE RETURN {}"


@deterministic_bug
def test_query_reads_no_row_from_after_a_replaced_function(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    owner, reader = cluster.open_connection(), cluster.open_connection()
    owner.execute(f"""{DEFINITION.format(9)}; CREATE TABLE t (id int PRIMARY KEY);
        CREATE ROLE r; GRANT SELECT ON t TO r; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING (id < get_limit()); SELECT pg_advisory_lock(1)""")
    reader.execute("SET ROLE r")
    query = "SELECT id FROM t WHERE (SELECT pg_advisory_xact_lock(1)::text) = ''"
    with ThreadPoolExecutor() as executor:
        result = executor.submit(try_statement, reader, query)
        wait_until(lambda: fetch_value(owner, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
        owner.execute(DEFINITION.format(1))
        owner.execute("INSERT INTO t VALUES (5)")
        owner.execute("SELECT pg_advisory_unlock(1)")
    assert_equal(False, result.result() == [(5,)])

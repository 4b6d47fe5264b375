"""See journal/bugs/open/access-check-has-races.md."""

from concurrent.futures import ThreadPoolExecutor

from cluster_control import wait_until
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement
from sql.write_comparison import fetch_value


@deterministic_bug
def test_a_function_reads_no_row_from_after_a_revocation(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    owner, reader = cluster.open_connection(), cluster.open_connection()
    owner.execute("""CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE r IN ROLE pg_monitor;
        GRANT SELECT ON t TO r; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t TO pg_monitor USING (true);
        CREATE FUNCTION count_rows(key int) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE result text := pg_advisory_lock(key); BEGIN RETURN (SELECT count(*) FROM t); END $$;
        SELECT pg_advisory_lock(1)""")
    reader.execute("SET ROLE r; BEGIN; SELECT count_rows(0)")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(try_statement, reader, "SELECT count_rows(1)")
        wait_until(lambda: fetch_value(owner, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
        owner.execute("REVOKE pg_monitor FROM r")
        owner.execute("INSERT INTO t VALUES (1)")
        owner.execute("SELECT pg_advisory_unlock(1)")
    assert_equal(False, result.result() == [(1,)])

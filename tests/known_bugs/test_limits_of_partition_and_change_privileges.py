"""Two limits of the privileges of partitions and change scans.

journal/bugs/open/limits-of-partition-and-change-privileges.md has the causes.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.historical_reads import take_timestamp
from sql.statements import try_statement


@deterministic_bug
def test_owner_of_only_a_partition_reads_it(create_cluster):
    session = create_cluster(masters=1, tservers=1, memory_limit="256MiB").open_connection()
    session.execute("""
        CREATE ROLE tenant; CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF t FOR VALUES FROM (0) TO (9);
        ALTER TABLE part OWNER TO tenant
    """)
    session.execute("SET ROLE tenant")
    assert_equal([], try_statement(session, "TABLE part"))


@deterministic_bug
def test_change_scan_detects_a_replaced_indirect_function_of_a_policy(create_cluster):
    session = create_cluster(masters=1, tservers=1, memory_limit="256MiB").open_connection()
    session.execute("""
        CREATE ROLE tenant; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO tenant;
        CREATE FUNCTION is_open() RETURNS bool STABLE RETURN true;
        CREATE FUNCTION call_is_open() RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN RETURN is_open(); END';
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (call_is_open())
    """)
    session.execute("INSERT INTO t VALUES (1)")
    since = take_timestamp(session)
    session.execute("CREATE OR REPLACE FUNCTION is_open() RETURNS bool STABLE RETURN false")
    query = f"SELECT FROM nyala.read_changes(NULL::t, {since}, {take_timestamp(session)})"
    session.execute("SET ROLE tenant")
    assert_equal("72000", try_statement(session, query))

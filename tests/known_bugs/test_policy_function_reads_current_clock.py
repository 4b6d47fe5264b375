"""See journal/bugs/open/policy-function-reads-current-clock.md."""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.historical_reads import take_timestamp


@deterministic_bug
def test_a_policy_function_has_the_clock_of_the_snapshot(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE analyst; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO analyst;
        INSERT INTO t VALUES (1); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION has_one_clock() RETURNS bool LANGUAGE plpgsql
            AS 'BEGIN RETURN clock_timestamp() = now(); END';
        CREATE POLICY p ON t USING (has_one_clock())
    """)
    session.execute("SET ROLE analyst")
    query = f"SELECT change FROM nyala.read_changes(NULL::t, 0, {take_timestamp(session)})"
    assert_equal([("upsert",)], session.execute(query).fetchall())

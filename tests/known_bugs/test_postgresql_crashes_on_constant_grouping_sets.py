"""A constant grouping set in a policy crashes the planner when it inlines a function.

journal/bugs/open/postgresql-crashes-on-constant-grouping-sets.md has the cause.
"""

from contextlib import suppress

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_postgresql_crashes_on_constant_grouping_sets(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE ROLE analyst; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO analyst;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING (
            '{a}' IN (SELECT array[]::varchar(500)[] GROUP BY ROLLUP (true::boolean)));
        CREATE FUNCTION list_rows() RETURNS SETOF t STABLE LANGUAGE sql AS 'TABLE t'
    """)
    session.execute("SET ROLE analyst")
    assert session.execute("TABLE t").fetchall() == []
    with suppress(psycopg.OperationalError):
        session.execute("SELECT * FROM list_rows()")
    assert_equal(False, session.closed)

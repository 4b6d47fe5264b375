"""Statements on which PostgreSQL 18.6 crashes, which would end every session of the gateway."""

import pytest
from sql.statements import try_statement

GROUPING = "SELECT '{abc}'::text[]::varchar(2)[] AS cut GROUP BY ROLLUP (cast('true' AS boolean))"
ROWS = [(["ab"],)] * 2


@pytest.fixture
def session(create_cluster):
    """A crash must not affect the sessions of other tests."""
    return create_cluster(masters=1, tservers=1, memory_limit="256MiB").open_connection()


def test_a_generated_constant_is_no_reference_to_a_grouping_item(session):
    session.execute(f"""
        CREATE TABLE t (id int PRIMARY KEY, names text[]); INSERT INTO t VALUES (1, '{{abc}}');
        CREATE VIEW stored AS {GROUPING};
        CREATE FUNCTION parsed() RETURNS SETOF varchar[] STABLE BEGIN ATOMIC {GROUPING}; END;
        CREATE FUNCTION quoted() RETURNS SETOF varchar[] STABLE LANGUAGE sql AS $${GROUPING}$$
    """)
    for query in [
        GROUPING,
        GROUPING.replace("cast('true' AS boolean)", "6::int"),
        f"WITH grouped AS MATERIALIZED ({GROUPING}) TABLE grouped",
        "SELECT names::varchar(2)[] FROM t GROUP BY names, ROLLUP (true::boolean)",
        "TABLE stored",
        "SELECT * FROM parsed()",
        "SELECT * FROM quoted()",
    ]:
        assert try_statement(session, query) == ROWS, query
    assert try_statement(session, f"SELECT count(*) FROM t WHERE EXISTS ({GROUPING})") == [(1,)]
    for value, item, expected in [
        ("extract(year FROM day)::int", "'year'::text", 2020),
        ("(day::text::varchar(4))::int", "8::int", 2020),
        ("JSON_EXISTS(to_jsonb(day), '$')", "false::boolean", True),
    ]:
        query = f"""SELECT {value} FROM (SELECT date '2020-01-01' + id AS day FROM t)
            GROUP BY day, ROLLUP ({item})"""
        assert try_statement(session, query) == [(expected,)] * 2, query
        assert session.execute(f"EXPLAIN VERBOSE {query}").fetchall()


def test_a_policy_is_repaired_under_an_inlined_function(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2, memory_limit="256MiB")
    owner = cluster.open_connection()
    owner.execute("""
        CREATE ROLE analyst; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO analyst;
        INSERT INTO t VALUES (1); ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION list_rows() RETURNS SETOF t STABLE LANGUAGE sql AS 'TABLE t'
    """)
    for statement, expected in [
        (f"CREATE POLICY p ON t USING ('{{ab}}' IN ({GROUPING}))", [(1,)]),
        (f"ALTER POLICY p ON t USING ('{{abc}}' IN ({GROUPING}))", []),
        ("ALTER POLICY p ON t RENAME TO q", []),
    ]:
        owner.execute(statement)
        for gateway in "gateway-0", "gateway-1":
            session = cluster.open_connection(gateway)
            session.execute("SET ROLE analyst")
            assert try_statement(session, "SELECT * FROM list_rows()") == expected


@pytest.mark.parametrize("persistence", ["TEMPORARY", ""])
def test_each_clause_of_merge_has_its_own_subquery(session, persistence):
    session.execute(f"CREATE {persistence} TABLE t (id int PRIMARY KEY, a int, b text)")
    merge = """MERGE INTO t USING (VALUES (1), (2), (3)) source (id) ON t.id = source.id
        WHEN MATCHED AND t.id = 1 THEN UPDATE SET (a, b) = (SELECT source.id + 10, 'x' || t.b)
        WHEN MATCHED AND t.id = 2 THEN UPDATE SET (a, b) = (SELECT 20, 'y')
        WHEN MATCHED THEN UPDATE SET (b, a) = (SELECT 'z' || t.b, source.id + 30)"""
    for statement in [merge, f"WITH merged AS ({merge}) SELECT"]:
        session.execute("DELETE FROM t; INSERT INTO t VALUES (1, 0, 'a'), (2, 0, 'b'), (3, 0, 'c')")
        session.execute(statement)
        rows = session.execute("TABLE t ORDER BY id").fetchall()
        assert rows == [(1, 11, "xa"), (2, 20, "y"), (3, 33, "zc")]

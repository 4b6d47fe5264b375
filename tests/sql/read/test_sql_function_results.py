"""A SQL function that returns the whole row of a subquery does not crash its gateway."""

import pytest
from sql.statements import try_statement

SUBQUERY = "FROM (SELECT * FROM pairs) s"
CRASHING_DEFINITIONS = [
    f"() RETURNS SETOF pairs LANGUAGE sql AS 'SELECT s {SUBQUERY}'",
    f"() RETURNS SETOF pairs STABLE LANGUAGE sql AS 'SELECT s {SUBQUERY}'",
    f"() RETURNS pairs BEGIN ATOMIC SELECT s {SUBQUERY}; END",
    f"(OUT number int, OUT pair pairs) LANGUAGE sql AS 'SELECT 1, s {SUBQUERY}'",
    f"() RETURNS nested LANGUAGE sql AS 'SELECT ROW(s) {SUBQUERY}'",
    f"() RETURNS pairs LANGUAGE sql AS 'UPDATE scratch SET a = 1 {SUBQUERY} RETURNING s'",
]


def test_the_conversion_to_a_row_type_is_rejected(create_cluster):
    session = create_cluster(masters=1, tservers=1).open_connection()
    session.execute("""
        CREATE VIEW pairs AS SELECT 1 AS a, 2 AS b; CREATE VIEW nested AS SELECT pairs FROM pairs;
        CREATE TEMPORARY TABLE scratch (a int)
    """)
    for is_checked in ["on", "off"]:
        session.execute(f"SET check_function_bodies = {is_checked}")
        for definition in CRASHING_DEFINITIONS:
            statement = f"CREATE FUNCTION list_pairs {definition}; SELECT * FROM list_pairs()"
            assert try_statement(session, statement) == "42846", definition


@pytest.mark.parametrize(
    ("result_type", "column"), [("record", "s"), ("text", "s"), ("pairs", "s::pairs")]
)
@pytest.mark.parametrize("body", ["LANGUAGE sql AS '{}'", "BEGIN ATOMIC {}; END"])
def test_other_results_are_unchanged(session, result_type, column, body):
    session.execute(f"""
        CREATE VIEW pairs AS SELECT 1 AS a, 2 AS b;
        CREATE FUNCTION get_pair() RETURNS {result_type}
        {body.format(f"SELECT {column} {SUBQUERY}")}
    """)
    assert try_statement(session, "SELECT get_pair()::text") == [("(1,2)",)]
    session.execute(session.execute("SELECT pg_get_functiondef('get_pair'::regproc)").fetchone()[0])
    assert try_statement(session, "SELECT get_pair()::text") == [("(1,2)",)]

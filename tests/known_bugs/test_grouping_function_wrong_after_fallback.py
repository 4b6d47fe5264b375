"""GROUPING() returns the bits of other columns when a ROLLUP, CUBE or GROUPING SETS query falls
back to the gateway, so subtotal rows get wrong labels and HAVING GROUPING(...) keeps the wrong
rows. No error is raised.

journal/bug-grouping-function-wrong-after-fallback.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import compare_queries

SETUP_STATEMENTS = [
    "CREATE TABLE transfers (id int PRIMARY KEY, region text, depot text, bytes bigint)",
    "INSERT INTO transfers VALUES (1, 'north', 'riga', 8), (2, 'north', 'oslo', 2000000000)",
]
GIGABYTES = "round(sum(bytes / 1e9))::int"
QUERIES = [
    f"""SELECT depot, region, GROUPING(depot), GROUPING(region), {GIGABYTES}
        FROM transfers GROUP BY ROLLUP (region, depot) ORDER BY 1, 2""",
    f"""SELECT depot, region, {GIGABYTES}
        FROM transfers GROUP BY CUBE (region, depot) HAVING GROUPING(depot) = 0 ORDER BY 1, 2""",
]


@deterministic_bug
def test_grouping_function_wrong_after_fallback(create_cluster):
    cluster = create_cluster(masters=1)
    assert_equal(*compare_queries(cluster.open_connection, SETUP_STATEMENTS, QUERIES))

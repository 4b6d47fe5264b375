"""The number of requests and of received rows stays small, whatever the planner estimates."""

import psycopg
import pytest
from cluster_control import wait_until
from sql.read.test_read_scans import use_new_role
from sql.reference_tables import ReferenceTables

ROW_COUNT = 40_000


@pytest.fixture(scope="session")
def tables(reference_tables) -> ReferenceTables:
    reference_tables.create_table(
        "visits",
        "id integer PRIMARY KEY, site integer, amount integer, score double precision",
        ((i, i % 50, i * 7919 % 10_007, 1.001 ** (i % 9000)) for i in range(ROW_COUNT)),
    )
    reference_tables.connection.execute("CREATE INDEX ON pg_temp.visits (amount)")
    reference_tables.connection.execute("ANALYZE pg_temp.visits")

    # The planner's row count comes from the masters, some seconds after the load.
    def get_estimated_row_count():
        plan = reference_tables.connection.execute("EXPLAIN (FORMAT JSON) TABLE visits")
        return plan.fetchone()[0][0]["Plan"]["Plan Rows"]

    wait_until(lambda: get_estimated_row_count() >= ROW_COUNT)
    reference_tables.connection.execute("ANALYZE visits")
    return reference_tables


def sum_property(tables, query, name):
    tables.assert_same_outcome(query)
    return sum(node.get(name, 0) for node in tables.explain_query(query))


@pytest.mark.parametrize(
    "query",
    [
        # The planner expects these conditions to leave one row.
        "SELECT a.id, b.site FROM visits a JOIN visits b ON b.id = a.amount"
        " WHERE a.id % 1 = 0 AND a.site % 1 = 0 AND a.amount % 1 = 0",
        "SELECT a.id FROM visits a WHERE a.id % 1 = 0 AND a.site % 1 = 0"
        " AND NOT EXISTS (SELECT FROM visits b WHERE b.id = a.amount + 1 AND b.site > 5)",
        "SELECT id, (SELECT site FROM visits b WHERE b.id = a.amount) FROM visits a",
        "SELECT id, (SELECT avg(site) FROM visits b WHERE b.amount = a.id) FROM visits a",
        "SELECT id, total FROM visits a,"
        " LATERAL (SELECT count(*) total FROM visits b WHERE b.amount = a.id) t",
    ],
)
def test_lookups_share_requests(tables, query):
    assert sum_property(tables, query, "Requests") < 100


@pytest.mark.parametrize(
    ("query", "max_row_count"),
    [
        (
            "SELECT a.id, b.site FROM visits a JOIN visits b ON b.id = a.amount WHERE a.site = 1",
            1600,
        ),
        (
            "SELECT (SELECT site FROM visits b WHERE b.id = a.amount) FROM visits a WHERE site = 1",
            1600,
        ),
        (
            "SELECT sum((SELECT max(site) FROM visits WHERE id = n))"
            " FROM generate_series(1, 900) n",
            900,
        ),
        (
            "SELECT a.id, b.site FROM visits a LEFT JOIN visits b ON b.id = a.amount"
            " ORDER BY a.amount, a.id LIMIT 10",
            20,
        ),
        (
            "SELECT n, id FROM generate_series(100, 500, 100) n"
            " JOIN visits ON amount > n AND amount < n + 3",
            50,
        ),
        (
            "SELECT n, count(*), count(id), avg(amount) FROM generate_series(40, 60) n"
            " LEFT JOIN visits ON site <= n AND amount > 5 GROUP BY 1",
            50,
        ),
        ("SELECT DISTINCT ON (site) id FROM visits ORDER BY site, amount DESC, id", 200),
        (
            "SELECT id FROM (SELECT id, rank() OVER (PARTITION BY site ORDER BY amount) n"
            " FROM visits) t WHERE n <= 3",
            1000,
        ),
        ("SELECT percentile_cont(0.37) WITHIN GROUP (ORDER BY score) FROM visits", 5000),
        (
            "SELECT site, avg(amount) FROM (SELECT site, amount FROM visits WHERE id > 5"
            " UNION ALL SELECT site + 1, id FROM visits) t GROUP BY 1",
            100,
        ),
        (
            "WITH part AS (SELECT * FROM visits WHERE amount > 9)"
            " SELECT site, count(*), (SELECT count(*) FROM part) FROM part GROUP BY 1",
            51,
        ),
    ],
)
def test_few_rows_reach_the_gateway(tables, query, max_row_count):
    assert sum_property(tables, query, "Rows Received") <= max_row_count


def test_lookup_raises_no_error_of_an_unreached_key(tables):
    tables.assert_same_outcome(
        "SELECT id, (SELECT sum(100 / (b.amount - 9000)) FROM visits b WHERE b.amount = a.id)"
        " FROM visits a WHERE id < 2000"
    )
    query = (
        "SELECT t.* FROM generate_series(1, 2000) n,"
        " LATERAL (SELECT id FROM visits WHERE id = n AND 100 / (id - 50) < 200 OFFSET 0) t"
    )
    assert tables.assert_same_outcome(query) == "22012"
    assert len(tables.assert_same_outcome(f"{query} LIMIT 20")[1]) == 20


def test_key_that_fails_for_an_unreached_row_causes_no_fallback(tables):
    query = (
        "SELECT CASE WHEN site > 0 THEN (SELECT amount FROM visits b WHERE b.id = 900 / a.site) END"
        " FROM visits a WHERE id < 500"
    )
    assert sum_property(tables, query, "Fallbacks") == 0


def test_aggregation_before_a_join_checks_privileges(tables):
    query = "SELECT n, sum(amount) FROM generate_series(1, 60) n"
    query += " LEFT JOIN visits ON site = n GROUP BY 1"
    with (
        tables.use_setting("cpu_tuple_cost", "10"),
        use_new_role(tables, "GRANT SELECT (site) ON visits TO {role}"),
    ):
        assert tables.classify_execution(query.replace("sum(amount)", "count(*)")) == "pushed"
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            tables.connection.execute(query)


def test_lookup_sees_the_writes_of_its_transaction(session):
    session.execute("CREATE TABLE items (id integer PRIMARY KEY, value integer)")
    session.execute("INSERT INTO items SELECT n, 1 FROM generate_series(1, 1000) n")
    with session.transaction():
        session.execute("UPDATE items SET value = 3 WHERE id <= 100")
        session.execute("DELETE FROM items WHERE id > 900")
        totals = session.execute(
            "SELECT sum(value), sum((SELECT sum(value) FROM items WHERE id = n))"
            " FROM generate_series(1, 1000) n,"
            " LATERAL (SELECT * FROM items WHERE id = n OFFSET 0) t"
        )
        assert totals.fetchall() == [(1100, 1100)]


@pytest.mark.parametrize(
    "key", ["n", "md5(n::text)", "timestamp '2020-01-01' + n * interval '1 h'"]
)
def test_statistics_appear_without_analyze(session, schema_name, key):
    (key_type,) = session.execute(f"SELECT pg_typeof({key})::text FROM (SELECT 1 n) t").fetchone()
    session.execute(f"CREATE TABLE items (id {key_type} PRIMARY KEY, kind integer)")
    session.execute(
        f"INSERT INTO items SELECT {key}, greatest(n % 10, 7) FROM generate_series(1, 100000) n"
    )

    def has_good_estimate():
        plan = session.execute("EXPLAIN (FORMAT JSON) SELECT * FROM items WHERE kind = 7")
        return 75_000 < plan.fetchone()[0][0]["Plan"]["Plan Rows"] < 85_000

    wait_until(has_good_estimate)


@pytest.mark.parametrize(
    "query, generic_count",
    [
        ("SELECT site, sum(amount) FROM visits WHERE id >= $1 GROUP BY 1 ORDER BY 1", 3),
        ("SELECT id FROM visits WHERE id >= $1 ORDER BY amount, id LIMIT 5", 3),
        # Only a custom plan omits the condition that the servers cannot evaluate.
        ("SELECT id FROM visits WHERE id > $1 AND ($1 > 0 OR md5(id::text) < '8') ORDER BY 1", 0),
    ],
)
def test_stops_planning_prepared_query_whose_plans_are_equal(tables, query, generic_count):
    connection = tables.connection
    connection.execute(f"PREPARE recent_visits AS {query}")
    try:
        for first_id in range(ROW_COUNT - 8, ROW_COUNT):
            expected = connection.execute(query.replace("$1", str(first_id))).fetchall()
            assert connection.execute(f"EXECUTE recent_visits({first_id})").fetchall() == expected
        counts = connection.execute(
            "SELECT generic_plans FROM pg_prepared_statements WHERE name = 'recent_visits'"
        )
        assert counts.fetchall() == [(generic_count,)]
    finally:
        connection.execute("DEALLOCATE recent_visits")

"""Joins, subqueries and many groups on the tablet servers agree with PostgreSQL's own tables."""

import random
from collections import Counter

import psycopg
import pytest
from sql.query_generator import AGGREGATED_JOIN_QUERIES, COMPOSITE_QUERIES, QueryGenerator
from sql.test_pushdown_generated import SEED_COUNT
from sql.test_read_scans import use_new_role

QUERY_COUNT = 50

# `steps` has the partition key and the tablet count of `samples`, and `tariffs` has neither.
JOINS = [
    "JOIN steps j ON j.sample_id = s.id",
    "JOIN steps j ON j.sample_id = s.id AND j.note = s.code",
    "LEFT JOIN steps j ON j.sample_id = s.id AND j.amount > <integer>",
    "LEFT JOIN steps j ON j.sample_id = s.medium AND <boolean>",
    "JOIN steps j ON j.amount = s.small AND j.step = 2",
    "LEFT JOIN steps j ON j.amount = s.rate AND j.sample_id < 40",
    "JOIN steps j ON j.note = s.label AND j.sample_id < 30",
    "JOIN steps j ON j.sample_id = s.id LEFT JOIN tariffs t ON t.tariff_id = j.step + s.small",
    "JOIN tariffs t ON t.depot_id = s.depot_id JOIN steps j ON j.sample_id = t.tariff_id",
    """LEFT JOIN (SELECT sample_id, max(note) AS note, sum(amount) AS amount FROM steps
        GROUP BY 1 HAVING count(*) > 1) j ON j.sample_id = s.id""",
    """JOIN (SELECT step, note, avg(amount) AS amount FROM steps GROUP BY 1, 2) j
        ON j.step = s.small AND s.price > j.amount""",
    """LEFT JOIN (SELECT DISTINCT ON (sample_id) * FROM steps ORDER BY sample_id, step DESC) j
        ON j.sample_id = s.id""",
]
SEMI_JOINS = [
    f"{negation} EXISTS (SELECT FROM steps j WHERE {condition})"
    for negation in ("", "NOT")
    for condition in (
        "j.sample_id = s.id AND j.note = 'a'",
        "j.sample_id = s.id AND j.amount > s.small",
        "j.note = s.label",
        "j.step = s.small AND j.sample_id > s.id + 1400",
        "j.amount = s.small AND j.note = s.code",
    )
]
KEYS = ["<integer>", "<text>", "<date>", "<local>", "<float>", "wide", "token", "id", "id / 2"]
TEMPLATES = {
    "join": [
        f"SELECT {keys} <aggregate>, count(j.note), sum(j.amount) FROM samples s {join}"
        f" WHERE <boolean> {grouping}"
        for join in JOINS
        for keys, grouping in [("", ""), ("j.note,", "GROUP BY 1"), ("s.id,", "GROUP BY 1")]
    ],
    "semi_join": [
        f"SELECT flag, <aggregate> FROM samples s WHERE {condition} AND {join} GROUP BY 1"
        for join in SEMI_JOINS
        for condition in ("<boolean>", "id < 60", "id IN (3, 5, 700)")
    ],
    "correlated_aggregate": [
        f"""SELECT flag, <aggregate> FROM samples s WHERE {condition} AND small <comparison> (
            SELECT {value} FROM steps j WHERE {key}) GROUP BY 1"""
        for condition in ("<boolean>", "id < 300")
        for value in ("avg(amount)", "count(note) - 1", "coalesce(max(step), 0) + count(*)")
        for key in (
            "j.sample_id = s.id",
            "s.medium = j.sample_id AND step > 0",
            "j.note = s.code AND j.step = s.small",
        )
    ],
    "groups_of_groups": [
        f"""SELECT row_count, count(DISTINCT key), sum(total), count(other) FROM (
            SELECT {key} AS key, count(*) AS row_count, sum(<decimal>) AS total,
                count(price) FILTER (WHERE <boolean>) AS price_count, <aggregate> AS other
            FROM samples s WHERE <boolean> GROUP BY 1, flag {having}) g
        GROUP BY 1, price_count"""
        for key in KEYS
        for having in ("", "HAVING max(medium) > 0 ORDER BY 2")
    ],
    "first_rows": [
        f"SELECT code, <aggregate>, sum(id) FROM ({rows}) s {condition} GROUP BY 1"
        for key in KEYS
        for order in (
            "medium + <integer> DESC",
            "code || <text> NULLS FIRST",
            "measure DESC NULLS LAST",
            "wide",
        )
        for rows, condition in [
            (
                f"""SELECT DISTINCT ON (1, flag) {key} AS key, * FROM samples s WHERE <boolean>
                ORDER BY 1, flag, {order}, id""",
                "WHERE small <> 0",
            ),
            (
                f"""SELECT *, row_number() OVER (PARTITION BY {key}, small ORDER BY {order}, id)
                FROM samples s WHERE <boolean>""",
                "WHERE row_number = 1",
            ),
        ]
    ],
    "distinct_counts": [
        f"""SELECT {keys} count(DISTINCT {value}), count(DISTINCT <text>) FILTER (WHERE <boolean>),
            count(DISTINCT code || medium), count(*),
            count(medium), <aggregate> FROM samples s WHERE <boolean> {grouping}"""
        for value in ("large", "label || id", "wide", "started")
        for keys, grouping in [("", ""), ("flag,", "GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2")]
    ],
}
OTHER_TEMPLATES = [AGGREGATED_JOIN_QUERIES, *COMPOSITE_QUERIES.values()]


@pytest.fixture(scope="session")
def tables(sample_tables):
    generator = random.Random(2)
    rows = [
        (
            sample_id,
            step,
            generator.choice(["a", "ab", "A", "", "é", None]),
            generator.choice([None, generator.randint(-8, 8) / 2]),
        )
        for sample_id in range(-20, 1600)
        for step in range(sample_id % 4)
    ]
    columns = "sample_id integer, step integer, note text, amount numeric(20,1)"
    sample_tables.create_table(
        "steps", f"{columns}, PRIMARY KEY (sample_id, step)", rows, hash_column_count=1
    )
    sample_tables.connection.execute("ANALYZE samples, steps, tariffs, depots")
    yield sample_tables
    for schema in ("pg_temp", sample_tables.schema):
        sample_tables.connection.execute(f"DROP TABLE {schema}.steps")


def use_threshold(tables, threshold):
    return tables.use_setting("nyala.exchange_threshold", str(threshold))


def classify_execution(tables, query):
    nodes = tables.explain_query(query)
    if any("Fallbacks" in node for node in nodes):
        return "fallback"
    return "distributed" if any("Stages" in node for node in nodes) else "other"


def compare_queries(tables, queries):
    """Returns the count of each classify_execution."""
    executions = Counter()
    for query in queries:
        expected = tables.get_expected_outcome(query)
        if not isinstance(expected, str):
            tables.assert_same_outcome(query, expected)
            executions[classify_execution(tables, query)] += 1
    return executions


@pytest.mark.parametrize("seed", range(SEED_COUNT // 3))
@pytest.mark.parametrize("kind", TEMPLATES)
def test_generated_distributed_queries_agree_with_heap_tables(tables, kind, seed):
    generator = QueryGenerator(seed)
    queries = [generator.generate_composite_query(TEMPLATES[kind]) for _ in range(QUERY_COUNT)]
    with use_threshold(tables, [0, 15, 4][seed % 3]):
        executions = compare_queries(tables, queries)
    assert executions["distributed"] > QUERY_COUNT / 3, executions
    # Lookup tables are then mixed with distributed joins, which send their build side everywhere.
    with use_threshold(tables, 2000):
        compare_queries(tables, queries)


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
def test_other_generated_queries_agree_with_a_low_threshold(tables, seed):
    generator = QueryGenerator(seed)
    queries = [generator.generate_query(index) for index in range(QUERY_COUNT)]
    for templates in OTHER_TEMPLATES:
        queries += [generator.generate_composite_query(templates) for _ in range(QUERY_COUNT // 8)]
    with use_threshold(tables, [0, 3, 40][seed % 3]):
        executions = compare_queries(tables, queries)
    assert executions["distributed"] > len(queries) / 10, executions


JOIN_QUERY = (
    "SELECT note, count(*), sum(price) FROM samples JOIN steps ON sample_id = id GROUP BY 1"
)


@pytest.mark.parametrize("table", ["samples", "steps"])
def test_a_join_sees_the_uncommitted_changes_of_either_side(tables, table):
    condition = "id < 99" if table == "samples" else "sample_id < 99"
    with use_threshold(tables, 0), tables.connection.transaction(force_rollback=True):
        assert classify_execution(tables, JOIN_QUERY) == "distributed"
        for schema in ("pg_temp", tables.schema):
            tables.connection.execute(f"DELETE FROM {schema}.{table} WHERE {condition}")
        tables.assert_same_outcome(JOIN_QUERY)


def test_an_input_that_exceeds_its_estimate_is_joined_on_the_servers(tables):
    query = JOIN_QUERY.replace("= id", "= id AND step % 1 = 0 AND sample_id % 1 = 0")
    query = query.replace("JOIN", "LEFT JOIN")
    with use_threshold(tables, 16 * 2000):
        assert "Distributed" not in str(tables.explain_query(query))
        assert compare_queries(tables, [query]) == {"distributed": 1}


def test_a_subquery_repeats_its_join_for_each_outer_row(tables):
    query = """SELECT bound, (SELECT count(*) FROM samples s JOIN (
            SELECT DISTINCT ON (sample_id) * FROM steps WHERE step < bound
            ORDER BY sample_id, step DESC) j ON j.sample_id = s.id WHERE j.amount > s.small)
        FROM generate_series(0, 4) AS bounds (bound)"""
    with use_threshold(tables, 0):
        assert compare_queries(tables, [query]) == {"distributed": 1}


@pytest.mark.parametrize(
    "query",
    [
        "SELECT sum(10 / step) FROM samples JOIN steps ON sample_id = id",
        "SELECT sum(10 / step) FILTER (WHERE step > 0) FROM steps GROUP BY amount",
        "SELECT count(*) FROM samples LEFT JOIN steps ON sample_id = id AND small / step > 1",
        "SELECT sum(1 / (n - 1)) FROM (SELECT count(*) AS n FROM steps GROUP BY sample_id) g",
        "SELECT count(*) FROM samples JOIN steps ON sample_id = id WHERE id = 1 AND step = 9",
    ],
)
def test_errors_and_empty_inputs_agree(tables, query):
    with use_threshold(tables, 0):
        tables.assert_same_outcome(query)


def test_a_join_obeys_the_policies_and_privileges_of_its_input(tables):
    expected = tables.get_expected_outcome(JOIN_QUERY.replace("= id", "= id AND step <> 1"))
    try:
        with use_threshold(tables, 0):
            with use_new_role(
                tables,
                "GRANT SELECT ON samples, steps TO {role}",
                "ALTER TABLE steps ENABLE ROW LEVEL SECURITY",
                "CREATE POLICY some_steps ON steps USING (step <> 1)",
            ):
                tables.assert_same_outcome(JOIN_QUERY, expected)
                assert classify_execution(tables, JOIN_QUERY) == "distributed"
            with (
                use_new_role(tables, "GRANT SELECT ON samples TO {role}"),
                pytest.raises(psycopg.errors.InsufficientPrivilege),
            ):
                tables.get_outcome(JOIN_QUERY)
    finally:
        tables.connection.execute(
            "DROP POLICY IF EXISTS some_steps ON steps;"
            " ALTER TABLE steps DISABLE ROW LEVEL SECURITY"
        )

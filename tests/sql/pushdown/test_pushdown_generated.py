"""Generated queries agree with PostgreSQL's own tables. NYALA_QUERY_SEEDS sets the seed count."""

import os
from collections import Counter

import pytest
from sql.query_generator import (
    AGGREGATED_JOIN_QUERIES,
    COMPOSITE_QUERIES,
    FAILING_QUERIES,
    QueryGenerator,
)
from sql.read.test_read_scans import use_new_role
from sql.reference_tables import TIME_ZONES

SEED_COUNT = int(os.environ.get("NYALA_QUERY_SEEDS", len(TIME_ZONES)))
QUERY_COUNT = 100
REWRITTEN_QUERY_COUNT = 15


def assert_error_is_not_lost(tables, query):
    """Requires a query that fails on heap tables.

    Whether a failing expression is reached depends on the join plan, in PostgreSQL too. So the
    query may succeed if it also does without pushdown.
    """
    if not isinstance(tables.get_outcome(query), str):
        with tables.use_setting("nyala.enable_pushdown", "off"):
            assert not isinstance(tables.get_outcome(query), str), query


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_queries_agree_with_heap_tables(sample_tables, seed):
    generator = QueryGenerator(seed)
    executions = Counter()
    with sample_tables.use_setting("timezone", TIME_ZONES[seed % len(TIME_ZONES)]):
        for index in range(QUERY_COUNT):
            query = generator.generate_query(index)
            if isinstance(sample_tables.get_expected_outcome(query), str):
                assert_error_is_not_lost(sample_tables, query)
                continue
            sample_tables.assert_same_outcome(query)
            executions[sample_tables.classify_execution(query)] += 1
    assert executions["pushed"] + executions["regrouped"] > QUERY_COUNT / 2, executions


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
@pytest.mark.parametrize("kind", COMPOSITE_QUERIES)
def test_generated_composite_queries_agree_with_heap_tables(sample_tables, kind, seed):
    generator = QueryGenerator(seed)
    compared_count = 0
    for _ in range(QUERY_COUNT // 2):
        query = generator.generate_composite_query(COMPOSITE_QUERIES[kind])
        expected = sample_tables.get_expected_outcome(query)
        if isinstance(expected, str):
            assert_error_is_not_lost(sample_tables, query)
        else:
            sample_tables.assert_same_outcome(query, expected)
            compared_count += 1
    assert compared_count > QUERY_COUNT / 4


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_queries_raise_the_errors_of_heap_tables(sample_tables, seed):
    generator = QueryGenerator(seed)
    outcomes = [
        sample_tables.assert_same_outcome(generator.generate_composite_query(FAILING_QUERIES))
        for _ in range(QUERY_COUNT)
    ]
    error_count = sum(isinstance(outcome, str) for outcome in outcomes)
    assert QUERY_COUNT / 10 < error_count < QUERY_COUNT * 9 / 10


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_joins_agree_when_aggregated_first(sample_tables, seed):
    generator = QueryGenerator(seed)
    rewritten_count = 0
    # Only an expensive plan is compared with its second form.
    with sample_tables.use_setting("cpu_operator_cost", "10"):
        for _ in range(10 * QUERY_COUNT):
            query = generator.generate_composite_query(AGGREGATED_JOIN_QUERIES)
            expected = sample_tables.get_expected_outcome(query)
            if isinstance(expected, str):
                continue
            sample_tables.assert_same_outcome(query, expected)
            rewritten_count += "column1" in str(sample_tables.explain_query(query))
            if rewritten_count == REWRITTEN_QUERY_COUNT:
                break
    assert rewritten_count == REWRITTEN_QUERY_COUNT


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_queries_obey_a_policy(sample_tables, seed):
    generator = QueryGenerator(seed)
    policy = generator.generate_policy()
    visible_rows = f"(SELECT * FROM samples WHERE {policy} OFFSET 0) s"
    queries = [generator.generate_query(index) for index in range(QUERY_COUNT // 4)]
    outcomes = [
        sample_tables.get_expected_outcome(query.replace("samples s", visible_rows))
        for query in queries
    ]
    try:
        with use_new_role(
            sample_tables,
            "GRANT SELECT ON samples, depots, tariffs TO {role}",
            "ALTER TABLE samples ENABLE ROW LEVEL SECURITY",
            f"CREATE POLICY generated ON samples USING ({policy})",
        ):
            for query, expected in zip(queries, outcomes, strict=True):
                if not isinstance(expected, str):
                    sample_tables.assert_same_outcome(query, expected)
    finally:
        sample_tables.connection.execute(
            "DROP POLICY IF EXISTS generated ON samples;"
            " ALTER TABLE samples DISABLE ROW LEVEL SECURITY"
        )


@pytest.mark.parametrize("kind", sorted(COMPOSITE_QUERIES.keys() - {"volatile"}))
def test_generated_queries_agree_in_a_repeated_function(sample_tables, kind):
    """Two calls in one statement make the function's queries sort their inputs."""
    sample_tables.connection.execute(r"""
        CREATE OR REPLACE FUNCTION list_rows(query text) RETURNS SETOF text STABLE LANGUAGE plpgsql
        AS $$ DECLARE item record; BEGIN FOR item IN EXECUTE query LOOP
            RETURN NEXT regexp_replace(item::text, '-0(?=[,)])', '0', 'g');
        END LOOP; END $$""")
    generator = QueryGenerator(kind)
    for _ in range(2 * SEED_COUNT):
        inner_query = generator.generate_composite_query(COMPOSITE_QUERIES[kind])
        query = f"SELECT list_rows($query${inner_query}$query$), list_rows('SELECT 1') IS NULL"
        query = f"SELECT list_rows FROM ({query}) s"
        expected = sample_tables.get_expected_outcome(query)
        if not isinstance(expected, str):
            sample_tables.assert_same_outcome(query, expected)

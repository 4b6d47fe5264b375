"""Generated queries agree with PostgreSQL's own tables. NYALA_QUERY_SEEDS sets the seed count."""

import os
from collections import Counter

import pytest
from sql.query_generator import QueryGenerator
from sql.reference_tables import TIME_ZONES

SEED_COUNT = int(os.environ.get("NYALA_QUERY_SEEDS", len(TIME_ZONES)))
QUERY_COUNT = 100


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_queries_agree_with_heap_tables(sample_tables, seed):
    generator = QueryGenerator(seed)
    executions = Counter()
    with sample_tables.use_setting("timezone", TIME_ZONES[seed % len(TIME_ZONES)]):
        for index in range(QUERY_COUNT):
            is_row_query = index % 3 == 0
            query = (
                generator.generate_row_query()
                if is_row_query
                else generator.generate_aggregate_query()
            )
            # Whether a failing expression is reached depends on the plan, in PostgreSQL too.
            if isinstance(sample_tables.get_expected_outcome(query), str):
                continue
            sample_tables.assert_same_outcome(query)
            executions[sample_tables.classify_execution(query)] += 1
    assert executions["pushed"] + executions["regrouped"] > QUERY_COUNT / 2, executions

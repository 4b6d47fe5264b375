"""Joins that PostgreSQL's self-join elimination rewrites."""

import pytest


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM samples WHERE (id, small) IN (SELECT id, small FROM samples WHERE flag)",
        "SELECT id, label FROM samples a JOIN samples b USING (id, label)",
        "SELECT * FROM depots NATURAL JOIN depots other",
        "SELECT small, count(*) FROM samples a JOIN samples b USING (id, small) GROUP BY 1",
        "SELECT country, count(*) FROM samples a JOIN samples b USING (id, depot_id)"
        " JOIN depots USING (depot_id) GROUP BY 1",
        "SELECT id FROM samples a JOIN samples b USING (id, code) ORDER BY id LIMIT 5",
    ],
)
def test_a_self_join_matches_postgresql(sample_tables, query):
    _, rows = sample_tables.assert_same_outcome(query)
    assert rows

"""Pushed expressions on char(n) and jsonb agree with PostgreSQL's own tables."""

import json
import random

import pytest

CODES = ["", " ", "a", "a ", " a", "a\t", "ab", "é", "abc", None]
NAMES = ["a", "b", "", 'q"', "é", "a\\", "b\n", "0"]
SCALARS = [None, True, False, 1, 1.0, -2.5, "", "x", "null", 'x", "a": "}', "\\n\n\x01\x7f日本/"]


def generate_document(generator, depth):
    choice = generator.random() * (1 if depth < 2 else 0.7)
    if depth == 0 or choice > 0.6:
        return generator.choice(SCALARS)
    if choice < 0.1:
        return [generate_document(generator, depth - 1) for _ in range(generator.randint(0, 2))]
    names = generator.sample(NAMES, generator.randint(0, 5))
    return {name: generate_document(generator, depth - 1) for name in names}


@pytest.fixture(scope="session")
def tables(reference_tables):
    generator = random.Random(1)
    rows = [
        (
            index,
            *(generator.choice(CODES) for _ in range(3)),
            json.dumps(generate_document(generator, 3)) if index % 20 else None,
        )
        for index in range(3000)
    ]
    columns = "id integer PRIMARY KEY, code char(3), free bpchar, name varchar(5), document jsonb"
    reference_tables.create_table("papers", columns, rows)
    return reference_tables


@pytest.mark.parametrize(
    "expression",
    [
        "code",
        *(f"code {operator} 'a '" for operator in ("=", "<>", "<", ">=", "LIKE", "ILIKE")),
        "code LIKE 'a__'",
        "code IN ('a', 'ab    ', 'abcd', NULL)",
        "code = free",
        "code > name",
        "code = name::text",
        "code IS DISTINCT FROM free",
        "code IS NULL",
        "(code, id) < ('a', 700)",
        "upper(code) || free",
        "length(code)",
        "document IS NULL",
        *(f"document ->> '{name}'" for name in NAMES),
        "document -> 'a' ->> 'b'",
        "document #>> '{a,b}'",
        "document #> '{b}' ->> 'a' = 'x'",
        """document @> '{"a": "x"}'""",
        """document @> '{"a": {"b": null}}'""",
        """document -> 'a' @> '{"b": true}'""",
        """document @> '{"a": false, "b": ""}'""",
    ],
)
def test_expression_is_pushed(tables, expression):
    tables.assert_execution(f"SELECT {expression}, count(*), sum(id) FROM papers GROUP BY 1")


@pytest.mark.parametrize(
    "expression",
    [
        "free::text, count(DISTINCT free)",
        "concat(code, '|')",
        "CASE code WHEN 'a' THEN 1 END",
        "nullif(code, 'a')",
        "greatest(code, 'a\t'::char(3))::text",
        "code LIKE ANY (ARRAY['a', 'a  '])",
        "code::char(1)",
        "(document -> 'a') IS NULL",
        "document ->> 0",
        "document #>> '{a,0}'",
        "document #>> '{}'",
        """document @> '{"a": 1}'""",
        """document @> '{"a": {}}'""",
        """document @> '{"a": ["x"]}'""",
        """document @> '"x"'""",
    ],
)
def test_other_expression_agrees(tables, expression):
    tables.assert_same_outcome(f"SELECT {expression}, count(*), sum(id) FROM papers GROUP BY 1")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT code, count(*) FROM papers GROUP BY 1 ORDER BY 1 LIMIT 4",
        "SELECT min(code), max(code), count(DISTINCT code), count(DISTINCT free) FROM papers",
        "SELECT count(*) FROM papers GROUP BY free",
        "SELECT code FROM papers GROUP BY 1 HAVING code > 'a' OR count(*) = 0",
        "SELECT b.code, count(*) FROM papers a JOIN papers b ON b.id = a.id / 2"
        " WHERE a.code <> b.free GROUP BY 1",
        "SELECT id FROM papers WHERE code = (SELECT free FROM papers WHERE id = 7)",
    ],
)
def test_query_agrees(tables, query):
    tables.assert_same_outcome(query)

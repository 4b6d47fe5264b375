"""Compares constant keys, equivalent columns, guards and char(n) keys with PostgreSQL."""

import random

import pytest
from sql.reference_tables import ReferenceTables


@pytest.fixture(params=["-1", "0"])
def tables(session, request):
    reference_tables = ReferenceTables(session)
    reference_tables.create_table(
        "answers",
        "id int PRIMARY KEY, score int, kind text, value text, amount numeric, delay interval",
        [
            (0, None, None, "unknown", 1, "1 day"),
            (1, 1, "number", "10", None, None),
            (2, 2, "number", "20", 2, "1 hour"),
        ],
    )
    with reference_tables.use_setting("nyala.distributed_query_rows", request.param):
        yield reference_tables
    reference_tables.drop_tables()


def test_constant_group_keys_of_generic_plans(tables):
    generator = random.Random(1)
    with tables.use_setting("plan_cache_mode", "force_generic_plan"):
        for column, type_name in [("amount", "numeric"), ("delay", "interval")]:
            tables.connection.execute(
                f"PREPARE group_by_{column} ({type_name}) AS"
                f" SELECT coalesce($1, {column}), count(*) FROM answers GROUP BY 1"
            )
            for value in [0, *(generator.randint(-999, 999) / 100 for _ in range(10))]:
                tables.assert_same_outcome(f"EXECUTE group_by_{column} ('{value}')")


def test_window_above_sort_by_equivalent_column(tables):
    rows = [(index, index, index // 2 if index % 20 else index) for index in range(1, 61)]
    tables.create_table("invoices", "id int PRIMARY KEY, total int, paid int", rows)
    tables.assert_same_outcome("""
        SELECT total, paid, position, rank() OVER (ORDER BY total DESC)
        FROM (SELECT total, paid, rank() OVER (ORDER BY paid DESC, total) AS position
              FROM invoices) ranked
        WHERE paid = total""")


def test_guards_precede_failing_expressions(tables, subtests):
    for query in [
        "SELECT avg(value::int) FILTER (WHERE kind = 'number') FROM answers",
        "SELECT count(value::int) FILTER (WHERE kind = 'number') FROM answers",
        "SELECT id FROM answers WHERE (score, 4 / id) > (1, 0)",
        "SELECT id FROM answers WHERE ((1, score, 4 / id) <= (1, 1, 4)) IS NOT FALSE",
        "SELECT * FROM (SELECT value, lag(value) OVER (ORDER BY id) FROM answers) s"
        " WHERE current_setting('work_mem') = '' AND value::int > 0",
    ]:
        with subtests.test(query):
            tables.assert_same_outcome(query)


@pytest.mark.parametrize("key_type", ["char(3)", "code_domain"])
def test_char_keys_compare_with_trailing_spaces(tables, key_type):
    tables.connection.execute("CREATE DOMAIN code_domain AS char(3)")
    tables.create_table("codes", f"code {key_type} PRIMARY KEY", [[""], ["a"], ["é"], ["abc"]])
    for text in ["", " ", "a", "a ", "a  ", "é ", "abc", "abc "]:
        for type_name in ["text", "varchar", "bpchar"]:
            constant = f"'{text}'::{type_name}"
            for condition in [f"= {constant}", f"= ANY (ARRAY[{constant}, 'x'])", f"<> {constant}"]:
                tables.assert_same_outcome(f"SELECT code FROM codes WHERE code {condition}")


def test_many_correlated_subqueries(tables):
    columns = ", ".join(
        f"(SELECT count(*) FROM answers WHERE kind = a.kind AND score = {score})"
        for score in range(36)
    )
    tables.assert_same_outcome(f"SELECT id, {columns} FROM answers a")

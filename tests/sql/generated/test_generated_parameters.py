"""Generic plans of generated queries agree with PostgreSQL's own tables.

A parameter, a setting or a subquery can reduce an expression to a constant after the planning.
"""

import random

import pytest
from sql.reference_tables import ReferenceTables
from sql.statement_generator import SEEDS, StatementGenerator

QUERY_COUNT = 60
# No two texts of one type are equal values, of which a group could show either.
VALUES = {
    "numeric": ["0", "2", "-1.5", "1e30", "NaN", "0.001"],
    "interval": ["0", "1 day", "-3 hours", "2 months"],
    "char(3)": ["", "a", "ab", "abc", " a"],
    "text": ["", "a", "a ", "B", "é"],
    "int": ["0", "1", "-7", "2147483647"],
    "numeric(6,2)": ["0", "1.25", "-3"],
    "float8": ["0", "1.5", "NaN", "-Infinity"],
    "date": ["2024-03-10", "1969-12-31", "infinity"],
    "time": ["00:00", "12:30:00.5", "24:00"],
    "boolean": ["true", "false"],
}
GRAMMAR = {
    "column": ["a", "b"],
    "parameter": ["$1", "$2", "(SELECT $1)"],
    "operand": ["<column>", "<parameter>"],
    "comparison": ["=", "<>", "<", ">=", "IS DISTINCT FROM"],
    "condition": [
        "$3",
        "NOT $3",
        "<column> <comparison> <parameter>",
        "<parameter> <comparison> <operand>",
        "<column> IN ($1, $2)",
        "<column> = ANY (ARRAY[$1, $2])",
        "(<parameter> IS NULL OR <column> = $1)",
        "a = b",
        "id < 50",
    ],
    "value": [
        "<operand>",
        "coalesce(<parameter>, <column>)",
        "coalesce(<column>, <parameter>)",
        "nullif(<operand>, <operand>)",
        "greatest(<operand>, <operand>)",
        "CASE WHEN <condition> THEN <operand> ELSE <operand> END",
        "CASE WHEN $3 THEN <parameter> ELSE <column> END",
    ],
    "filter": ["", "WHERE <condition>", "WHERE <condition> OR <condition>"],
    "order": ["", "DESC", "NULLS FIRST"],
    "query": [
        "SELECT <value>, count(*) FROM t <filter> GROUP BY 1",
        "SELECT <value>, <value>, sum(id) FROM t <filter> GROUP BY ROLLUP (1, 2)",
        "SELECT <value>, count(*) FROM t <filter> GROUP BY 1 ORDER BY 1 <order> LIMIT 2",
        "SELECT DISTINCT <value> FROM t <filter>",
        "SELECT count(DISTINCT <value>), count(*) FILTER (WHERE <condition>) FROM t <filter>",
        "SELECT <value>, id FROM t <filter> ORDER BY 1 <order>, 2 LIMIT 5",
        "SELECT id, rank() OVER (PARTITION BY <value> ORDER BY <value> <order>) FROM t <filter>",
        "SELECT id, rank() OVER (ORDER BY a <order>, b <order>) FROM t WHERE a = b",
        "SELECT v, count(*) FROM (SELECT <value> AS v FROM t) x"
        " JOIN (SELECT <value> AS v FROM t WHERE id < 9) y USING (v) GROUP BY 1",
    ],
}


def quote_value(text):
    return "NULL" if text is None else f"'{text}'"


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 2])
@pytest.mark.parametrize("type_name", VALUES)
def test_generic_plans_agree_with_heap_tables(session, type_name, seed):
    generator = StatementGenerator(f"{type_name} {seed}", GRAMMAR)
    values = [*VALUES[type_name], None]
    rows = [(n, *random.Random(n).choices(values, k=2)) for n in range(120)]
    tables = ReferenceTables(session)
    tables.create_table("t", f"id int PRIMARY KEY, a {type_name}, b {type_name}", rows)
    session.execute("SET plan_cache_mode = force_generic_plan")
    session.execute(f"SET nyala.distributed_query_rows = {-(seed % 2)}")
    for _ in range(QUERY_COUNT):
        query = generator.expand_template("<query>")
        # The casts pad the parameters as the columns are padded.
        for name in "$1", "$2":
            query = query.replace(name, f"{name}::{type_name}")
        for name, source in ("actual", "t"), ("expected", "pg_temp.t"):
            text = query.replace("FROM t ", f"FROM {source} ").replace("FROM t)", f"FROM {source})")
            session.execute(f"PREPARE {name} ({type_name}, {type_name}, boolean) AS {text}")
        for _ in range(3):
            texts = [*generator.random.choices(values, k=2), generator.random.choice(["t", "f"])]
            arguments = ", ".join(map(quote_value, texts))
            expected = tables.get_outcome(f"EXECUTE expected ({arguments})")
            tables.assert_same_outcome(f"EXECUTE actual ({arguments}) /* ({query}) */", expected)
        session.execute("DEALLOCATE actual; DEALLOCATE expected")
    tables.drop_tables()

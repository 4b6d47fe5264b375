"""Queries on unconstrained numerics, intervals, enums, domains and arrays agree with PostgreSQL."""

import random
from collections import Counter
from decimal import Decimal

import pytest
from sql.pushdown.test_pushdown_generated import SEED_COUNT, assert_error_is_not_lost
from sql.query_generator import QueryGenerator

TYPE_DEFINITIONS = [
    "CREATE TYPE stage AS ENUM ('quoted', 'booked', '', 'delivered')",
    "ALTER TYPE stage RENAME VALUE 'booked' TO 'confirmed'",
    "ALTER TYPE stage ADD VALUE 'booked' BEFORE 'quoted'",
    "CREATE DOMAIN quantity AS integer CHECK (VALUE >= 0)",
    "CREATE DOMAIN fee AS numeric(8, 2)",
    "CREATE DOMAIN ratio AS numeric",
    "CREATE DOMAIN country AS char(3)",
]
COLUMNS = """
    id quantity PRIMARY KEY, flag boolean, small smallint, amount numeric, extreme numeric,
    share ratio, delay interval, stage stage, units quantity, fee fee, country country,
    tags text[], started timestamp, finished timestamp, price numeric(20, 3)"""
MAGNITUDES = ["0", "0.000", "1", "1.0", "1.01", "10", "9.99", "0.001", "1e-50", "9" * 38, "1e38"]
MAGNITUDES += ["9" * 63, "1e63", "1e64", "1e5000", "Infinity"]
EXTREMES = ["NaN", *MAGNITUDES, *(f"-{value}" for value in MAGNITUDES)]
DELAYS = ["0", "1 day", "24 hours", "1 mon", "30 days", "-1 year 2 mons", "1 day -00:00:00.000001"]
DELAYS += ["-3 days 100:00:01.5", "-00:30", "1 mon -1 day", "-1 mon 1 day 1 sec"]
TAGS = ["{}", "{a}", "{b,a,NULL}", '{"b,a,c","NULL",""}', r'{"\",a,\\",b}', "[0:1][1:1]={{ab},{b}}"]

GRAMMAR = {
    "number": (
        [
            "amount",
            "share",
            "amount",
            "fee",
            "price",
            "1.50",
            "0.0",
            "NULL::numeric",
            "(SELECT -2.5)",
        ],
        [
            "<number> + <number>",
            "<number> - units",
            "<number> * <number>",
            "<number> / 7",
            "<number> / (abs(<number>) + 0.3)",
            "<number> % 1.5",
            "-<number>",
            "round(<number>, 1)",
            "(<number>)::numeric(30, 2)",
            "(<number>)::bigint * 0.5",
            "extract(epoch FROM <interval>)",
        ],
    ),
    "interval": (
        ["delay", "delay", "finished - started", "interval '720 hours'", "interval '1 day'"],
        ["delay", "-<interval>"],
    ),
    "stage": (["stage", "stage", "'confirmed'::stage", "(SELECT 'booked'::stage)"], ["stage"]),
    "boolean": (
        ["flag", "units > 3", "id < 300", "country = 'a'", "tags IS NULL", "stage = 'booked'"],
        [
            "<boolean> AND <boolean>",
            "<boolean> OR NOT <boolean>",
            "<number> <comparison> <number>",
            "<number> <comparison> 0.5::float8",
            "extreme <comparison> <number>",
            "<number> IN (1, 0.50, <number>)",
            "<number> IS DISTINCT FROM <number>",
            "<number> IS NULL",
            "<interval> <comparison> <interval>",
            "<interval> NOT IN ('1 mon', '0')",
            "<stage> <comparison> <stage>",
            "<stage> <comparison> ANY ('{quoted,delivered}')",
            "(<stage>, <number>) > (<stage>, <number>)",
            "tags @> '{a}'",
            "tags <@ '{a,b}'",
        ],
    ),
}
# Which of several equal values represents a group or is an extreme depends on the row order.
AGGREGATES = [
    *(f"{name}(<{kind}>)" for name in ("sum", "avg") for kind in ("number", "interval")),
    *(f"count(DISTINCT <{kind}>)" for kind in ("number", "interval", "stage")),
    "trim_scale(min(<number>)), max(<stage>)",
    "max(<interval>) = interval '30 days', min(<stage>)",
    "stddev(<number>), sum(units) FILTER (WHERE <boolean>)",
]
QUERIES = [
    *(
        f"SELECT id, <{kind}> FROM shipments WHERE <boolean> ORDER BY 2 {order}, 1 LIMIT 20"
        for kind in GRAMMAR
        for order in ("", "DESC NULLS LAST")
    ),
    *(
        query
        for aggregate in AGGREGATES
        for query in [
            "SELECT id FROM shipments WHERE <boolean>",
            f"SELECT {aggregate} FROM shipments WHERE <boolean>",
            f"SELECT <stage>, country, {aggregate} FROM shipments GROUP BY 1, 2",
            f"SELECT stage, {aggregate} FROM shipments WHERE <boolean> GROUP BY ROLLUP (1)",
            f"SELECT stage, {aggregate} FROM shipments GROUP BY 1 ORDER BY 2, 1 LIMIT 3",
            f"SELECT {aggregate} FROM shipments GROUP BY 0+<number>, delay HAVING sum(amount) > 0",
        ]
    ),
]


@pytest.fixture(scope="session")
def tables(reference_tables):
    generator = random.Random(1)

    def generate_row(row_id):
        values = [
            generator.random() < 0.5,
            generator.randint(-2, 2),
            Decimal(generator.randint(-300, 300)).scaleb(-generator.randint(0, 4)),
            generator.choice(EXTREMES),
            generator.choice(["0.5", "0.50", "1", "1.000", "0.33333333333333333333"]),
            generator.choice(DELAYS),
            generator.choice(["booked", "quoted", "confirmed", "", "delivered"]),
            generator.randint(0, 9),
            Decimal(generator.randint(-200, 200)).scaleb(-2),
            generator.choice(["a", "a\t", "abc"]),
            generator.choice(TAGS),
            "2024-01-02",
            generator.choice(["2024-01-01 12:00", "2024-01-03", "2024-02-01 00:00:01"]),
            Decimal(generator.randint(-2000, 2000)).scaleb(-3),
        ]
        return [row_id] + [None if generator.random() < 0.1 else value for value in values]

    for statement in TYPE_DEFINITIONS:
        reference_tables.connection.execute(statement)
    reference_tables.create_table("shipments", COLUMNS, map(generate_row, range(1500)))
    return reference_tables


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM shipments",
        "SELECT sum(amount), avg(share), variance(amount), sum(amount * fee / 3) FROM shipments",
        "SELECT count(DISTINCT extreme), min(extreme), max(extreme), count(tags) FROM shipments",
        "SELECT sum(extreme) FROM shipments WHERE extreme IN (1, 'Infinity')",
        "SELECT avg(extreme) FROM shipments WHERE extreme IN ('-Infinity', 'Infinity')",
        "SELECT min(id), count(*) FROM shipments GROUP BY extreme",
        "SELECT min(id), count(*) FROM shipments GROUP BY delay",
        "SELECT id, extreme FROM shipments ORDER BY 2, 1 LIMIT 700",
        "SELECT id, extreme FROM shipments ORDER BY 2 DESC, 1 LIMIT 700",
        "SELECT round(amount, 1), sum(delay), avg(delay) FROM shipments GROUP BY 1",
        "SELECT id FROM shipments WHERE delay = '24 hours' OR delay > finished - started",
        "SELECT stage, sum(units), avg(fee) FROM shipments WHERE stage < '' GROUP BY 1",
        "SELECT stage, count(*) FROM shipments GROUP BY 1 ORDER BY 1 LIMIT 2",
        "SELECT units, min(stage), max(stage) FROM shipments WHERE country = 'a' GROUP BY 1",
        *(f"SELECT count(*) FROM shipments WHERE extreme <= '{value}'" for value in EXTREMES),
        *(
            f"SELECT {condition}, count(*), sum(id) FROM shipments GROUP BY 1"
            for condition in [
                *(f"tags {operator} '{tags}'" for tags in TAGS for operator in ("@>", "&&")),
                *(f"{tag} = ANY (tags)" for tag in ("'a'", "'NULL'", "''", "(SELECT NULL)")),
                "'{b}' <@ tags",
                "'ab' <> ALL (tags)",
            ]
        ),
    ],
)
def test_query_is_pushed(tables, query):
    tables.assert_execution(query)


@pytest.mark.parametrize("key", ["scale(share)", "delay::text", "stage::text", "tags", "tags[1]"])
def test_regrouping_distinguishes_equal_values(tables, key):
    tables.assert_execution(
        f"SELECT {key}, count(*), max(stage), sum(amount) FROM shipments GROUP BY 1", "regrouped"
    )


@pytest.mark.parametrize("aggregate", ["sum(extreme)", "max(extreme + 0.5)", "sum(share * share)"])
def test_arithmetic_beyond_38_digits_runs_in_the_gateway(tables, aggregate):
    tables.assert_execution(
        f"SELECT {aggregate} FROM shipments WHERE abs(extreme) < 'Infinity'", "fallback"
    )


@pytest.mark.parametrize(
    "argument", ["1 / (share - 1)", "extreme::integer", "amount::numeric(2, 1)"]
)
def test_errors_agree_with_heap_tables(tables, argument):
    query = f"SELECT sum({argument}) FROM shipments WHERE abs(extreme) < 'Infinity'"
    assert tables.assert_same_outcome(query) in ("22012", "22003")


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_generated_queries_agree_with_heap_tables(tables, seed):
    generator = QueryGenerator(seed, GRAMMAR)
    executions = Counter()
    for template in QUERIES:
        query = generator.expand_template(template, 2)
        if isinstance(tables.get_expected_outcome(query), str):
            assert_error_is_not_lost(tables, query)
            continue
        tables.assert_same_outcome(query)
        executions[tables.classify_execution(query)] += 1
    assert executions["pushed"] + executions["regrouped"] > len(QUERIES) / 2, executions

"""An aggregation of a range join groups the table on the servers, by the other input's bounds."""

import itertools
import random
from datetime import datetime, timedelta
from decimal import Decimal

import pytest
from cluster_control import wait_until

ROW_COUNT = 30_000
HOURS = "generate_series(timestamp '2024-03-09', timestamp '2024-03-11', '1 hour') s (b)"
DAYS = "generate_series(date '2024-03-01', date '2024-03-31', interval '1 day') s (b)"
NUMBERS = "generate_series(-30, 120, 3) s (b)"
AGGREGATES = "count(*), count(id), sum(price), avg(size), min(seen), max(b)"


@pytest.fixture(scope="session")
def tables(reference_tables):
    generator = random.Random(1)

    def draw_row(row_id):
        seen = datetime(2024, 3, 5) + timedelta(minutes=20 * generator.randint(0, 900))
        price = Decimal(generator.randint(-200, 1000)).scaleb(-1)
        values = [
            seen,
            seen.date(),
            generator.randint(0, 100),
            price,
            generator.randint(0, 800) / 8,
        ]
        return [row_id, row_id % 3, *(None if generator.random() < 0.1 else v for v in values)]

    columns = """id integer PRIMARY KEY, kind integer, seen timestamp, day date, size smallint,
        price numeric(8,2), ratio float8"""
    reference_tables.create_table("readings", columns, map(draw_row, range(ROW_COUNT)))
    bands = [(index, index * 2 or None, index * 2 + index % 7) for index in range(40)]
    reference_tables.create_table("bands", "n integer PRIMARY KEY, b bigint, high integer", bands)
    wait_until(lambda: reference_tables.explain_query("TABLE readings")[0]["Plan Rows"] > 20_000)
    reference_tables.connection.execute("ANALYZE readings")
    return reference_tables


def count_received_rows(tables, query):
    nodes = tables.explain_query(query)
    return sum(node["Rows Received"] for node in nodes if node.get("Relation Name") == "readings")


@pytest.mark.parametrize(
    "source",
    [
        *(
            f"{HOURS} LEFT JOIN readings ON seen {lower} b AND b + interval '1 hour' {upper} seen"
            for lower, upper in itertools.product([">", ">="], repeat=2)
        ),
        f"{HOURS} JOIN readings ON seen BETWEEN b - interval '5 hours' AND b AND kind = 1",
        f"{HOURS}, readings WHERE seen <= b",
        f"{DAYS} LEFT JOIN readings ON day >= b AND day < b + interval '7 days'",
        f"readings RIGHT JOIN {DAYS} ON seen >= b AND seen < b + interval '1 day'",
        f"{NUMBERS} LEFT JOIN readings ON price >= b / 7.0 AND price < b",
        "bands JOIN readings ON price >= b AND price < high AND kind = n % 2",
        f"{NUMBERS} JOIN readings ON ratio > b AND ratio <= b + 3",
        f"(SELECT b * 2 AS b FROM {NUMBERS}) s JOIN readings ON size >= b AND size < b + 1",
        "bands LEFT JOIN readings ON size >= b AND size <= high WHERE n % 5 <> 1",
    ],
)
def test_servers_group_by_the_bounds(tables, source):
    query = f"SELECT b, {AGGREGATES} FROM {source} GROUP BY 1"
    with tables.use_setting("TimeZone", "America/New_York"):
        tables.assert_same_outcome(query)
        assert count_received_rows(tables, query) < ROW_COUNT / 20


@pytest.mark.parametrize(
    "query",
    [
        f"WITH s AS (SELECT * FROM {NUMBERS}) SELECT {AGGREGATES} FROM s JOIN readings ON size > b",
        f"""WITH s AS MATERIALIZED (SELECT * FROM {NUMBERS})
            SELECT {AGGREGATES} FROM s JOIN readings ON size > b""",
        f"SELECT {AGGREGATES} FROM {NUMBERS} JOIN readings ON size > 90 / b WHERE b <> 0",
        f"SELECT {AGGREGATES} FROM {NUMBERS} JOIN readings ON size > 90 / b",
        f"SELECT {AGGREGATES} FROM readings LEFT JOIN {NUMBERS} ON size > b + 100",
        f"SELECT size, {AGGREGATES} FROM {NUMBERS} JOIN readings ON size > b + 50 GROUP BY 1",
        f"SELECT {AGGREGATES} FROM {NUMBERS} LEFT JOIN readings ON size > nullif(b, b)",
        f"SELECT {AGGREGATES} FROM {NUMBERS} JOIN readings ON size > b + 90 OR price < b - 120",
        f"SELECT {AGGREGATES} FROM {HOURS} JOIN readings ON seen < b + interval 'infinity'",
        """SELECT (SELECT sum(price) FROM generate_series(n, 99, 9) s (b) JOIN readings ON size > b)
            FROM bands WHERE n < 3""",
        *(
            f"SELECT {key}, count(*) FROM readings GROUP BY 1"
            for array in ("{}", "{5,5,9}", "{9,5,70}", "{5,NULL}", "{NULL}", "{{5},{9}}")
            for key in (
                f"width_bucket(size, '{array}'::int[])",
                f"ratio < ALL ('{array}')",
                f"price <= ANY ('{array}')",
            )
        ),
    ],
)
def test_other_forms_have_the_same_outcome(tables, query):
    tables.assert_same_outcome(query)

"""Pushed expressions give PostgreSQL's values, types, display scales and errors."""

import itertools

import pytest
from sql.reference_tables import TIME_ZONES

PREDICATES = [
    "flag",
    "NOT flag",
    "flag IS NOT TRUE",
    "flag IS FALSE OR flag IS UNKNOWN",
    "(medium > 0) = flag",
    "small = 3::bigint",
    "small < 100000",
    "small <> 2.5",
    "medium <= -2.5",
    "medium = 17.000",
    "large > 1e30",
    "medium > small AND NOT (large < medium OR label IS NULL)",
    "medium > price",
    "price > wide",
    "price >= 10.005",
    "price < 100.0 / 3",
    "rate = 0.125",
    "wide BETWEEN -1e20 AND 5",
    "single > measure",
    "single = 0.125",
    "measure < price",
    "measure >= medium",
    "label = 'é'",
    "label > 'Z'",
    "label < code",
    "code = 'ab'",
    "label = current_user",
    "label LIKE 'a%'",
    "label LIKE '_'",
    "label NOT LIKE '%\\_%'",
    "label LIKE 'a#%b' ESCAPE '#'",
    "label LIKE ANY (ARRAY['%b', 'é%'])",
    "starts_with(label, 'a_') OR code ^@ 'a\\'",
    "label ILIKE 'A_B'",
    "label NOT ILIKE '%É%'",
    "label ILIKE ANY (ARRAY['k%', '%I'])",
    "lower(label) LIKE '%a'",
    "lower(label) = 'Zebra'",
    "lower(code) IN ('a', 'a%b')",
    "upper(label) <> 'ÉA'",
    "starts_with(upper(label), 'K')",
    "lower(label) > lower(code) OR upper(label) ILIKE 'é%'",
    "label || '!' LIKE '%a!' OR length(code) = 3",
    "price / 3 > 10",
    "payload > '\\x00'",
    "token >= '80000000-0000-0000-0000-000000000000'",
    "small IN (1, 2.5, 70000)",
    "small IN (1.5, 2.5) IS NULL",
    "small NOT IN (1, NULL) IS NULL",
    "small NOT IN (1, 2)",
    "small = ANY ('{}') IS FALSE",
    "small <> ALL ('{}')",
    "small > ALL (ARRAY[1, 2])",
    "small IN (medium, depot_id, 3)",
    "code IN ('a', 'ab')",
    "single IN (0.125, 0.1, 1)",
    "rate = ANY (ARRAY[0.125, 0.50000, 0.00001])",
    "label IS DISTINCT FROM code",
    "small IS NOT DISTINCT FROM 2",
    "(small, label) > (1, 'a')",
    "(small, medium, id) <= (0, depot_id, 700)",
    "(small, code) IN ((1, 'a'), (2, 'ab'))",
    "day >= '2024-03-10 12:00'::timestamp",
    "day = '2024-03-10 00:00'::timestamp",
    "day < 'infinity'::timestamp",
    "day > local_time",
    "day = ANY (ARRAY['2024-03-10 00:00', '2024-03-11 01:00']::timestamp[])",
    "started < now() - interval '1 month'",
    "finished - started > interval '1 day 2 hours'",
    "finished - started < interval '1 month'",
    "small <> 0 AND medium / small > 10",
    "CASE WHEN small = 0 THEN false ELSE 100 / small > 30 END",
]

VALUES = [
    "medium + small * 3 - large",
    "medium / 7 + medium % 7",
    "mod(medium, -3)",
    "-small",
    "abs(medium)",
    "abs(measure)",
    "@ price",
    "single * single",
    "measure / 3 + single",
    "price * rate",
    "price * (1 - rate) * (1 + rate)",
    "price + wide",
    "price * large",
    "price % 0.7",
    "price - medium",
    "price::integer",
    "price::double precision",
    "price::real",
    "wide::double precision",
    "large::real",
    "measure::integer",
    "measure::real",
    "medium::smallint",
    "medium::boolean",
    "flag::integer",
    "rate::numeric(4,2)",
    "medium::numeric(9,3)",
    "round(price)",
    "round(price, 1)",
    "round(price, 5)",
    "floor(price)",
    "ceil(price)",
    "trunc(price)",
    "floor(price / 2.5)",
    "ceil(price / 7)",
    "trunc(medium / 30.0)",
    "floor(measure / 10)",
    "ceil(measure)",
    "trunc(measure)",
    "CASE WHEN flag THEN label WHEN small > 0 THEN code END",
    "CASE small WHEN 1 THEN 'one' WHEN 2 THEN 'two' ELSE 'other' END",
    "CASE WHEN flag THEN price END",
    "coalesce(small, medium, -1)",
    "coalesce(price, 0.00)",
    "nullif(small, 0)",
    "greatest(small, medium, 0)",
    "least(label, code)",
    "greatest(finished - started, '0')",
    "lower(label) || '/' || upper(code) || small",
    "concat(label, ':', medium, NULL, code)",
    "large::text",
    "length(label) + char_length(code)",
    "substring(label FROM 0 FOR 3) || substr(code, 2) || substring(label, -5, 2)",
    "left(label, 1) || left(code, -1) || right(label, 2) || right(code, -1) || right(code, 0)",
    "round(price / nullif(rate, 0), 22)",
    "round(100.0 * small / nullif(medium, 0), 2)",
    "(large / 1000000.0)::double precision",
    "day + interval '1 month'",
    "local_time - interval '1 year 11 months'",
    "day + small",
    "day - '2024-01-01'::date",
    "day + interval '36 hours'",
    "local_time - interval '1 day 1 hour'",
    "local_time::date",
    "finished - started",
    "started - finished",
    "date_trunc('quarter', local_time)",
    "date_bin('15 minutes', started, '2001-01-01 00:07+00')",
    "date_bin('2 days', local_time, '2030-01-01')",
    "extract(epoch FROM started)",
    "extract(epoch FROM finished - started)",
    "extract(epoch FROM day)",
    "extract(dow FROM day)",
    "date_part('epoch', started)",
    "date_part('epoch', finished - started)",
    "extract(epoch FROM started)::bigint / 300 * 300",
    "floor(extract(epoch FROM started) / 300) * 300",
    "floor(date_part('epoch', started) / 3600)",
    "started AT TIME ZONE 'Asia/Kathmandu'",
    "started AT TIME ZONE 'PST'",
    "local_time AT TIME ZONE 'America/New_York'",
    "date_trunc('day', started, 'Australia/Lord_Howe')",
]

ZONED_VALUES = [
    *(
        f"date_trunc('{unit}', started)"
        for unit in "milliseconds second minute hour day week month quarter year".split()
    ),
    *(
        f"extract({field} FROM started)"
        for field in "minute hour day dow isodow doy month quarter year".split()
    ),
    "date_part('hour', started)",
    "date_trunc('month', day)",
    "started::date",
    "started::timestamp",
    "local_time::timestamptz",
    "started + interval '1 day'",
    "started + interval '1 month'",
    "started - interval '1 year 1 day 1 hour'",
    "started - interval '2 days 3 hours'",
    "started >= '2024-03-10'::date",
    "started > local_time",
    "day <= '2024-03-10 03:00+00'::timestamptz",
]

EXTREME_COLUMNS = """
    id integer PRIMARY KEY, whole bigint, single real, measure double precision,
    wide numeric(38,0), day date, instant timestamptz"""
EXTREME_ROWS = [
    (1, 2**63 - 1, "NaN", "NaN", 10**38 - 1, "infinity", "infinity"),
    (2, -(2**63), "Infinity", "-Infinity", 10**38 - 1, "-infinity", "-infinity"),
    (3, 2**63 - 1, "3e38", "1e308", -5, "4713-01-01 BC", "0044-03-15 12:30+00 BC"),
    (4, 0, "1e-38", "1e-308", 0, "5874897-12-31", "9999-12-31 23:59:59.999999+00"),
    (5, 1, "NaN", "NaN", 1, "0001-01-01", "0001-06-01 00:00+00 BC"),
    (6, None, None, None, None, None, None),
]


@pytest.fixture(scope="session")
def extreme_tables(reference_tables):
    reference_tables.create_table("extremes", EXTREME_COLUMNS, EXTREME_ROWS)
    return reference_tables


def select_pushed_value(value, table="samples"):
    """A group key is computed on the tablet servers, unlike a plain output expression."""
    return f"SELECT id, {value} FROM {table} GROUP BY 1, 2"


def test_returns_every_column_type(sample_tables):
    sample_tables.assert_execution("SELECT * FROM samples")
    sample_tables.assert_execution("SELECT samples::text FROM samples WHERE id < 20")


@pytest.mark.parametrize("predicate", PREDICATES)
def test_pushes_predicate(sample_tables, predicate):
    sample_tables.assert_execution(f"SELECT id FROM samples WHERE {predicate}")
    sample_tables.assert_execution(select_pushed_value(predicate))


@pytest.mark.parametrize("value", VALUES)
def test_pushes_value(sample_tables, value):
    sample_tables.assert_execution(select_pushed_value(value))


@pytest.mark.parametrize("time_zone", TIME_ZONES)
def test_pushes_functions_of_the_session_time_zone(sample_tables, time_zone):
    with sample_tables.use_setting("timezone", time_zone):
        for value in ZONED_VALUES:
            sample_tables.assert_execution(select_pushed_value(value))


def test_converts_times_in_every_named_zone(sample_tables):
    zones = sample_tables.connection.execute("SELECT name FROM pg_timezone_names").fetchall()
    assert len(zones) > 300
    for (zone,) in zones:
        sample_tables.assert_execution(
            f"SELECT date_trunc('hour', started, '{zone}'), date_trunc('day', started, '{zone}'),"
            f" local_time AT TIME ZONE '{zone}' FROM samples WHERE id < 150 GROUP BY 1, 2, 3"
        )


@pytest.mark.parametrize(
    "predicate",
    [
        "label ILIKE 'A%' COLLATE \"C\"",
        "label ~ '(?s)^a.b'",
        "label > 'a' COLLATE \"und-x-icu\"",
        "coalesce(price, 0) / 3 > 10",
        "substr(label, small) = 'a'",
        "price < 'NaN'",
        "random() < 2",
        "started + small * interval '1 month' > finished",
        "small NOT IN (SELECT generate_series(1, 3))",
    ],
)
def test_evaluates_other_predicates_in_postgres(sample_tables, predicate):
    query = f"SELECT id, price FROM samples WHERE medium > 0 AND {predicate}"
    sample_tables.assert_execution(query, "local")
    assert any("Pushed Filter" in node for node in sample_tables.explain_query(query))


def test_unpushed_condition_guards_a_pushed_division(sample_tables):
    sample_tables.connection.execute(
        "CREATE FUNCTION is_nonzero(integer) RETURNS boolean LANGUAGE plpgsql IMMUTABLE"
        " COST 0.001 AS 'BEGIN RETURN $1 <> 0; END'"
    )
    query = "SELECT id FROM samples WHERE is_nonzero(small) AND medium / small > 10"
    sample_tables.assert_execution(query, "fallback")


@pytest.mark.parametrize(
    "predicate, sqlstate",
    [
        ("medium / small > 0", "22012"),
        ("measure / small > 0", "22012"),
        ("price % small > 0", "22012"),
        ("price / small > 0", "22012"),
        ("substr(label, 1, -1) = ''", "22011"),
        ("large * large > 0", "22003"),
        ("medium * 10000000 > 0", "22003"),
        ("large::integer > 0", "22003"),
        ("price::numeric(3,1) > 0", "22003"),
        ("label LIKE 'a\\'", "22025"),
    ],
)
def test_raises_the_error_that_postgres_raises(sample_tables, predicate, sqlstate):
    for outputs in ("id", "count(*)"):
        query = f"SELECT {outputs} FROM samples WHERE {predicate}"
        assert sample_tables.assert_same_outcome(query) == sqlstate


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize(
    "value",
    [
        "measure > 1e308",
        "measure = 'NaN'",
        "single IN ('NaN', 'Infinity')",
        "single < measure",
        "measure * 10",
        "measure * 1e-300",
        "single * single",
        "measure::real",
        "measure::bigint",
        "floor(measure)",
        "abs(measure)",
        "whole + 1",
        "-whole",
        "whole / -1",
        "whole % -1",
        "abs(whole)",
        "whole::double precision",
        "whole * 1.5",
        "wide * wide",
        "wide + wide",
        "round(wide / 7, 0)",
        "round(whole / wide, 20)",
        "instant + interval '1 month'",
        "day - interval '4800 years'",
        "wide > 0.5",
        "wide > whole * 0.5",
        "round(wide, 1)",
        "day + 1",
        "day - '2000-01-01'::date",
        "day > instant",
        "day > '2000-01-01'::timestamp",
        "instant::date",
        "instant + interval '1 day'",
        "instant - '2000-01-01'::timestamptz",
        "instant - instant",
        "date_trunc('hour', instant)",
        "date_trunc('week', instant)",
        "date_trunc('year', instant)",
        "extract(year FROM instant)",
        "extract(epoch FROM instant)",
        "floor(extract(epoch FROM instant) / 7)",
    ],
)
def test_agrees_on_extreme_values(extreme_tables, value, time_zone):
    with extreme_tables.use_setting("timezone", time_zone):
        # One row at a time, so that a row that fails does not hide the others.
        for row in EXTREME_ROWS:
            table = f"(SELECT * FROM extremes WHERE id = {row[0]}) AS one_row"
            extreme_tables.assert_same_outcome(select_pushed_value(value, table))
            predicate = f"nullif({value}, {value}) IS NULL"
            extreme_tables.assert_same_outcome(f"SELECT id FROM {table} WHERE {predicate}")


@pytest.mark.parametrize(
    "outputs",
    [
        "sum(whole), avg(whole), min(whole)",
        "sum(wide), avg(wide)",
        "min(measure), max(measure), max(single), sum(measure)",
        "count(DISTINCT measure), count(DISTINCT single)",
        "stddev(whole), var_pop(wide), stddev(single) FILTER (WHERE id IN (1, 3, 4))",
        "stddev_pop(single) FILTER (WHERE id = 2), variance(single) FILTER (WHERE id = 2)",
        "min(day), max(day), min(instant), max(instant)",
        "max(instant - '2000-01-01'), sum(instant - '2000-01-01') FILTER (WHERE id <> 2)",
    ],
)
def test_aggregates_extreme_values(extreme_tables, outputs):
    outcome = extreme_tables.assert_same_outcome(f"SELECT {outputs} FROM extremes")
    assert not isinstance(outcome, str)


def test_divides_numerics_with_the_scale_that_postgres_chooses(reference_tables):
    digits = ["0", "1", "-7", "9999", "10000", "123456", "99999999", "31415926535"]
    numbers = [f"{value}e{exponent}" for value in digits for exponent in (-4, -1, 0)]
    rows = [(index, *pair) for index, pair in enumerate(itertools.product(numbers, numbers[3:]))]
    reference_tables.create_table(
        "quotients", "id integer PRIMARY KEY, dividend numeric(24,4), divisor numeric(16,5)", rows
    )
    query = "SELECT id, sum(dividend / divisor) FROM quotients WHERE {} GROUP BY 1"
    fits_type = "dividend = 0 OR abs(dividend) BETWEEN abs(divisor) * 1e-4 AND abs(divisor) * 1e13"
    reference_tables.assert_execution(query.format(fits_type))
    reference_tables.assert_execution(query.format("true"), "fallback")

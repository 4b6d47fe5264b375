"""Aggregates, joins to small inputs and limits run on the tablet servers."""

from pathlib import Path

import pytest

JOINED = "samples s JOIN depots d USING (depot_id)"

DASHBOARD_QUERIES = [
    (
        "SELECT label, count(*), sum(measure), max(finished) FROM samples"
        " WHERE started >= $1 AND code IN ($2, $3, $4) GROUP BY label",
        ["'2011-01-01'", "'a'", "'ab'", "'A'"],
    ),
    (
        "SELECT label, date_trunc('hour', started), count(*), avg(finished - started) FROM samples"
        " WHERE started >= $1 AND finished > started GROUP BY 1, 2",
        ["'2011-01-01'"],
    ),
    (
        "SELECT medium, sum(price) FROM samples WHERE started >= $1 AND label <> 'delivered'"
        " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
        ["'2011-01-01'"],
    ),
    (
        "SELECT id, label, finished FROM samples WHERE small = $1 AND started >= $2"
        " AND label <> 'delivered' ORDER BY finished, id LIMIT 50",
        ["3", "'1900-01-01'"],
    ),
    (
        f"SELECT d.country, count(*), count(DISTINCT s.medium) FROM {JOINED}"
        " WHERE s.started >= $1 GROUP BY 1",
        ["'2011-01-01'"],
    ),
    ("SELECT * FROM samples WHERE id = $1", ["77"]),
    # Optional filters, whose casts would fail if they were evaluated.
    ("SELECT id FROM samples WHERE $1 = '' OR small = $1::integer", ["''"]),
    ("SELECT sum(CASE WHEN $1 = 0 THEN price ELSE price * (1.0 / $1) END) FROM samples", ["0"]),
    ("SELECT sum(coalesce(small, $1::integer, 1 / $1)) FROM samples", ["0"]),
    (
        "SELECT date_trunc($1, started, $2), count(*) FROM samples WHERE small = ANY ($3)"
        " GROUP BY 1 ORDER BY 1 LIMIT $4",
        ["'day'", "'Asia/Kolkata'", "'{1, 2}'", "5"],
    ),
]
PLANNER_CASES = Path(__file__).with_name("planner_cases.sql").read_text().split("\n\n", 1)[1]


def get_received_row_count(tables, query):
    return sum(node.get("Rows Received", 0) for node in tables.explain_query(query))


@pytest.mark.parametrize("query, arguments", DASHBOARD_QUERIES)
@pytest.mark.parametrize("plan_mode", ["force_custom_plan", "force_generic_plan"])
def test_pushes_prepared_statement(sample_tables, query, arguments, plan_mode):
    # A change of search_path makes PostgreSQL resolve the table names again.
    sample_tables.connection.execute(f"PREPARE dashboard AS {query}")
    try:
        with sample_tables.use_setting("plan_cache_mode", plan_mode):
            call = f"EXECUTE dashboard({', '.join(arguments)})"
            sample_tables.assert_execution(call)
            row_count = len(sample_tables.get_outcome(call)[1])
            assert row_count > 0
            joined_row_count = 20 if JOINED in query else 0
            assert get_received_row_count(sample_tables, call) == row_count + joined_row_count
    finally:
        sample_tables.connection.execute("DEALLOCATE dashboard")


@pytest.mark.parametrize(
    "outputs",
    [
        "count(*), count(small), count(1)",
        "sum(small), sum(medium), sum(large), sum(single), sum(measure), sum(price), sum(wide)",
        "avg(small), avg(medium), avg(large), avg(single), avg(measure), avg(price), avg(wide)",
        "min(label), max(code), min(payload), max(day), min(local_time), max(wide), min(single)",
        "bool_and(flag), bool_or(small > 4), every(medium < 999)",
        "count(DISTINCT label), count(DISTINCT price), count(DISTINCT token), count(DISTINCT flag)",
        "sum(finished - started), avg(finished - started), avg(started - finished)",
        "min(finished - started), max(finished - started)",
        "avg(extract(epoch FROM finished - started)) / 60, sum(extract(hour FROM started))",
        "count(*) FILTER (WHERE flag), avg(price) FILTER (WHERE small > 4 AND flag)",
        "sum(price * (1 - rate) * (1 + rate)), sum(wide * rate)",
        "sum(CASE WHEN medium > 990 THEN price ELSE 0 END)",
        "avg(coalesce(rate, price, 1) * 1.5 + CASE WHEN medium > 990 THEN 0.000001 ELSE 0 END)",
        "sum(greatest(price, 499.5)) FILTER (WHERE flag)",
        "sum(price / 3), avg(medium / 60.0), avg(extract(epoch FROM finished - started) / 60)",
        "avg(price / rate) FILTER (WHERE rate <> 0), sum(length(label)), max(upper(code))",
        "stddev(medium), stddev_pop(large), variance(price), var_pop(small) FILTER (WHERE flag)",
        "stddev(rate * 0), stddev(rate) FILTER (WHERE id = 1), var_pop(id) FILTER (WHERE id = 1)",
        "stddev(measure + 1e9)::real, var_pop(single)::real, stddev(single) FILTER (WHERE id = 1)",
        "round(100.0 * count(flag) / nullif(count(*), 0), 1), max(price) - min(price)",
    ],
)
def test_pushes_aggregates(sample_tables, outputs):
    sample_tables.assert_execution(f"SELECT {outputs} FROM samples")
    sample_tables.assert_execution(f"SELECT {outputs} FROM samples WHERE medium > 5000")
    sample_tables.assert_execution(f"SELECT label, flag, {outputs} FROM samples GROUP BY 1, 2")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT label, small > 0 FROM samples",
        "SELECT DISTINCT code FROM samples WHERE code = 'a'",
        "SELECT DISTINCT 1, now() > '2000-01-01' FROM samples WHERE medium > 5000",
        "SELECT upper(label) || '!', small + 1 FROM samples GROUP BY label, small",
        "SELECT small, count(*) FROM samples WHERE small = 2 GROUP BY small",
        "SELECT count(*) FROM samples WHERE medium > 5000 GROUP BY now()",
        "SELECT count(*) FROM samples WHERE now() < '2000-01-01'",
        "SELECT id, label, count(*) FROM samples GROUP BY id",
        "SELECT label FROM samples GROUP BY 1 HAVING avg(price) > 0 AND count(*) > 100",
        "SELECT 1 FROM samples HAVING count(*) > 100",
        "SELECT small, rank() OVER (ORDER BY sum(price)) FROM samples GROUP BY 1",
        "SELECT count(*), generate_series(1, 2) FROM samples",
        "SELECT count(*) FROM samples WHERE price > (SELECT avg(price) FROM samples)",
        "SELECT max(total) FROM (SELECT sum(price) AS total FROM samples GROUP BY label) AS totals",
        "SELECT n, (SELECT sum(price) FROM samples WHERE small = n) FROM generate_series(1, 7) n",
        "SELECT n, counts.* FROM generate_series(1, 3) n,"
        " LATERAL (SELECT flag, count(*) + n FROM samples WHERE small < n GROUP BY 1) AS counts",
    ],
)
def test_pushes_grouping(sample_tables, query):
    sample_tables.assert_execution(query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT reverse(label), count(*), count(small), sum(small), sum(large), sum(single),"
        " sum(finished - started), min(code), bool_or(flag) FROM samples GROUP BY 1",
        "SELECT ascii(label), avg(small), avg(price) FILTER (WHERE flag), avg(single),"
        " avg(measure), avg(finished - started) FROM samples GROUP BY 1",
        "SELECT to_char(date_trunc('month', started), 'YYYY-MM'), count(*) FROM samples GROUP BY 1",
        "SELECT to_timestamp(floor(extract(epoch FROM started) / 86400) * 86400), count(*)"
        " FROM samples GROUP BY 1",
        "SELECT to_timestamp(floor(date_part('epoch', started) / 86400) * 86400), count(*)"
        " FROM samples GROUP BY 1",
        "SELECT to_char(started, 'FMMonth YYYY'), count(*), min(started) FROM samples GROUP BY 1",
        "SELECT to_char(started, 'YYYY-MM-DD\"T\"HH24:00'), extract(week FROM local_time), count(*)"
        " FROM samples WHERE to_char(started, 'MI') > '10' GROUP BY 1, 2",
        "SELECT started, to_char(started, 'Dy'), count(*) FROM samples GROUP BY 1, 2",
        "SELECT coalesce(rate, 9), count(*) FROM samples GROUP BY 1",
        "SELECT count(*), sum(price), now() > '2000-01-01' FROM samples WHERE label ~* '(?s)^A'",
        "SELECT count(*), avg(price) FROM samples WHERE label ~ '(?s)no match'",
        "SELECT initcap(code), count(*) FROM samples WHERE initcap(code) = 'A' GROUP BY 1",
        "SELECT flag, sum(DISTINCT small), count(DISTINCT reverse(label)), count(*) FROM samples"
        " GROUP BY 1 HAVING max(initcap(code)) > 'A'",
        "SELECT string_agg(DISTINCT code, ',' ORDER BY code), sum(price) FROM samples",
        "SELECT flag, sum(ascii(label)), avg(ascii(label)), count(initcap(code)),"
        " sum(sign(price) / 3), avg(sign(price) / 60.0), sum(sign(small)) FROM samples GROUP BY 1",
        "SELECT count(*) FILTER (WHERE code ~ '(?s)b'), min(price) FILTER (WHERE code ~ '(?s)b'),"
        " avg(finished - started) FILTER (WHERE code ~ '(?s)b') FROM samples",
        "SELECT avg(sign(price) / rate) FILTER (WHERE rate <> 0),"
        " count(DISTINCT 1 / rate) FILTER (WHERE rate <> 0) FROM samples",
        "SELECT DISTINCT reverse(label), flag FROM samples",
        "SELECT label, small % 2, grouping(label), count(*), avg(price) FROM samples"
        " GROUP BY ROLLUP (label, small % 2)",
        "SELECT initcap(code), flag, count(DISTINCT small) FROM samples GROUP BY CUBE (code, flag)",
        "SELECT reverse(label), sum(price) FROM samples GROUP BY 1 ORDER BY 2, 1 LIMIT 3",
        "SELECT n, counts.* FROM generate_series(1, 3) n, LATERAL"
        " (SELECT reverse(code), count(*) FROM samples WHERE small < n GROUP BY 1) AS counts",
        f"SELECT reverse(d.country), sum(s.price) FROM {JOINED} GROUP BY 1",
    ],
)
def test_aggregates_in_two_levels(sample_tables, query):
    with sample_tables.use_setting("timezone", "America/St_Johns"):
        sample_tables.assert_execution(query, "regrouped")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT stddev(medium), count(*) FROM samples GROUP BY reverse(label)",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY label) FROM samples",
        "SELECT to_char(started, 'YYYY SS'), count(*) FROM samples GROUP BY 1",
        "SELECT small + 1, count(DISTINCT small + 1) FROM samples GROUP BY ROLLUP (small)",
        "SELECT count(*) FROM samples WHERE random() < 2",
        "SELECT count(*) FROM samples WHERE small NOT IN (SELECT generate_series(1, 3))",
        "SELECT DISTINCT ON (small) small, id FROM samples ORDER BY small, id",
        "SELECT count(*) FROM samples s FULL JOIN depots d USING (depot_id)",
    ],
)
def test_aggregates_other_queries_in_postgres(sample_tables, query):
    sample_tables.assert_execution(query, "local")


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT d.country, sum(s.price * d.fee), max(d.depot_id) FROM {JOINED} GROUP BY 1",
        f"SELECT count(*) FROM {JOINED} WHERE d.country ~ '(?s)^[A-F]' AND s.price > d.fee",
        f"SELECT count(*), max(d.fee) FROM {JOINED} WHERE d.country = 'none'",
        f"SELECT d.country, count(*) FROM {JOINED} WHERE depot_id = 3 GROUP BY 1",
        "SELECT d.country, count(*) FROM samples s LEFT JOIN depots d USING (depot_id)"
        " WHERE s.depot_id = 22 GROUP BY 1",
        f"SELECT DISTINCT d.country, s.flag FROM {JOINED}",
        "SELECT t.country, count(*), sum(price) FROM samples JOIN tariffs t USING (depot_id)"
        " GROUP BY 1",
        "SELECT t.country, count(*), count(DISTINCT id) FROM samples s LEFT JOIN tariffs t"
        " ON t.depot_id = s.depot_id AND t.tariff_code = s.code GROUP BY 1",
        "SELECT a.country, b.tariff_code, count(*) FROM samples s JOIN tariffs a USING (depot_id)"
        " LEFT JOIN tariffs b ON b.depot_id = s.small + a.tariff_id GROUP BY 1, 2",
        "SELECT count(*) FROM samples s WHERE NOT EXISTS"
        " (SELECT FROM tariffs t WHERE t.depot_id = s.depot_id AND t.tariff_code = s.code)",
        "SELECT coalesce(d.country, '?'), count(d.depot_id), count(*)"
        " FROM samples s LEFT JOIN depots d ON d.depot_id = s.depot_id AND d.fee > 3 GROUP BY 1",
        "SELECT count(*) FROM samples s LEFT JOIN depots d USING (depot_id) WHERE d.fee IS NULL",
        "SELECT count(*) FROM samples WHERE small IN (SELECT depot_id FROM depots WHERE fee > 1)",
        "SELECT count(*) FROM samples s WHERE NOT EXISTS"
        " (SELECT FROM depots d WHERE d.depot_id = s.depot_id)",
        "SELECT a.country, b.country, count(*) FROM samples s JOIN depots a USING (depot_id)"
        " JOIN depots b ON b.depot_id = s.small + 5 GROUP BY 1, 2",
        "SELECT kinds.kind, count(*) FROM samples JOIN (VALUES ('a', 1), ('ab', 2), (NULL, 3))"
        " AS kinds (code, kind) USING (code) GROUP BY 1",
        "SELECT count(*) FROM samples JOIN (VALUES (1.0), (2.5), (1e20)) AS keys (value)"
        " ON small = value",
        "SELECT n, (SELECT count(*) FROM samples s JOIN depots d USING (depot_id) WHERE d.fee > n)"
        " FROM generate_series(1, 3) n",
    ],
)
def test_pushes_join_to_small_input(sample_tables, query):
    sample_tables.assert_execution(query)
    assert any("Pushed Join" in node for node in sample_tables.explain_query(query))


@pytest.mark.parametrize(
    "joined_input",
    [
        f"(VALUES {'(1), ' * 33} (2)) AS keys (value)",
        # The planner cannot estimate this function's rows.
        "generate_series(1, (SELECT 1000001)) AS keys (value)",
    ],
)
def test_join_falls_back_for_many_duplicates_or_many_keys(sample_tables, joined_input):
    query = f"SELECT flag, count(*) FROM samples JOIN {joined_input} ON medium = value GROUP BY 1"
    sample_tables.assert_execution(query, "fallback")


def test_rescan_alternates_between_pushdown_and_fallback(sample_tables):
    limits = "(VALUES (1.5), ('NaN'), (2), ('-Infinity'), (3)) AS limits (value)"
    for outputs, grouping in [("count(*)", ""), ("id", ""), ("count(*)", "GROUP BY reverse(code)")]:
        subquery = f"SELECT {outputs} FROM samples WHERE price < value {grouping} OFFSET 0"
        query = f"SELECT * FROM {limits}, LATERAL ({subquery}) AS matches"
        sample_tables.assert_execution(query, "fallback")


@pytest.mark.parametrize(
    "query, expected_row_count",
    [
        ("SELECT id, label FROM samples ORDER BY label DESC, id LIMIT 7", 7),
        ("SELECT id FROM samples ORDER BY price NULLS FIRST, id DESC LIMIT 7 OFFSET 3", 10),
        ("SELECT id FROM samples ORDER BY finished - started DESC NULLS LAST, id LIMIT 5", 5),
        ("SELECT id FROM samples WHERE small = 1 ORDER BY small, token, id LIMIT (SELECT 4)", 4),
        ("SELECT medium, count(*) FROM samples GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5 OFFSET 5", 10),
        ("SELECT small FROM samples GROUP BY 1 ORDER BY sum(finished - started) LIMIT 2", 2),
        ("SELECT small FROM samples GROUP BY 1 ORDER BY count(DISTINCT medium), 1 LIMIT 2", 2),
        ("SELECT DISTINCT medium FROM samples ORDER BY 1 DESC LIMIT 3", 3),
        ("SELECT 1 FROM samples LIMIT 3", 3),
        ("SELECT small FROM samples GROUP BY 1 HAVING min(id) > 3 ORDER BY 1 LIMIT 2", 2),
        ("SELECT small FROM samples GROUP BY 1 HAVING avg(id + (SELECT 1)) > small * 1000", 6),
        ("SELECT id FROM samples GROUP BY id HAVING sum(id) > 1496 OR id = 3", 4),
        ("SELECT id, sum(price) FROM samples GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 3", 3),
        ("SELECT lower(label) FROM samples GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 2", 2),
        # The cases below need every row or group.
        ("SELECT small FROM samples GROUP BY 1 ORDER BY avg(price) LIMIT 2", 12),
        ("SELECT small FROM samples GROUP BY 1 HAVING stddev(id) > 3 ORDER BY 1 LIMIT 2", 12),
        ("SELECT small FROM samples GROUP BY 1 HAVING count(*) / 7e15 > 0 ORDER BY 1 LIMIT 2", 12),
        ("SELECT id FROM samples WHERE id < 90 AND label ~ '(?s)a' ORDER BY id LIMIT 2", 90),
        ("SELECT id FROM samples WHERE id < 90 ORDER BY reverse(label), id LIMIT 2", 90),
        ("SELECT id FROM samples WHERE id < 90 ORDER BY id LIMIT NULL", 90),
        ("SELECT id, count(*) OVER () FROM samples WHERE id < 90 ORDER BY id LIMIT 2", 90),
        ("SELECT id FROM samples WHERE id < 90 ORDER BY flag FETCH FIRST 2 ROWS WITH TIES", 90),
    ],
)
def test_receives_only_the_rows_within_the_limit(sample_tables, query, expected_row_count):
    sample_tables.assert_same_outcome(query)
    assert get_received_row_count(sample_tables, query) == expected_row_count


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT s.id, d.country FROM {JOINED} WHERE d.fee > 2 ORDER BY s.started, s.id LIMIT 5",
        f"SELECT s.id FROM {JOINED} WHERE d.fee > s.small ORDER BY d.country DESC, s.id LIMIT 5",
        "SELECT s.id, d.fee FROM samples s LEFT JOIN depots d USING (depot_id) ORDER BY 1 LIMIT 5",
        "SELECT id FROM samples s WHERE NOT EXISTS (SELECT FROM depots WHERE depot_id = s.small)"
        " ORDER BY id LIMIT 5",
    ],
)
@pytest.mark.parametrize("disabled_join", ["enable_nestloop", "enable_hashjoin"])
def test_pushes_limit_below_join_to_small_input(sample_tables, query, disabled_join):
    with sample_tables.use_setting(disabled_join, "off"):
        sample_tables.assert_same_outcome(query)
        nodes = sample_tables.explain_query(query)
    assert [node["Rows Received"] for node in nodes if "Pushed Limit" in node] == [5]


def test_ignores_limit_below_join_with_duplicate_keys(sample_tables):
    sample_tables.assert_same_outcome(
        "SELECT id FROM samples JOIN (VALUES (1), (1), (2)) AS keys (value) ON small = value"
        " ORDER BY id LIMIT 9"
    )


@pytest.mark.parametrize("query", " ".join(PLANNER_CASES.split()).split(";")[:-1])
def test_agrees_at_the_boundaries_of_pushdown(sample_tables, query):
    assert not isinstance(sample_tables.assert_same_outcome(query), str)


def test_constant_condition_keeps_a_filter_from_failing(sample_tables):
    sample_tables.assert_execution(
        "SELECT count(*) FROM samples WHERE small = (SELECT 'x')::integer AND now() < '2000-01-01'"
    )


def test_setting_disables_pushdown_for_prepared_statements_too(sample_tables):
    sample_tables.connection.execute("PREPARE total AS SELECT sum(price) FROM samples WHERE flag")
    assert sample_tables.classify_execution("EXECUTE total") == "pushed"
    with sample_tables.use_setting("nyala.enable_pushdown", "off"):
        assert sample_tables.classify_execution("EXECUTE total") == "local"
        sample_tables.assert_same_outcome("EXECUTE total")


def test_explains_what_is_pushed(sample_tables):
    cursor = sample_tables.connection.execute(
        "EXPLAIN (COSTS OFF) SELECT label, sum(price) FROM samples WHERE started > now()"
        " GROUP BY 1 ORDER BY 2 DESC LIMIT 3"
    )
    assert [line.strip() for (line,) in cursor][3:] == [
        "->  Custom Scan (NyalaAggregate)",
        "Relation Name: samples",
        "Pushed Filter: (started > now())",
        "Pushed Group Key: label",
        "Pushed Aggregates: sum(price)",
        "Pushed Sort Key: sum(price) DESC",
        "Pushed Limit: '3'::bigint",
    ]

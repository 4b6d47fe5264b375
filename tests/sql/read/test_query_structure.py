"""Plans that repeat, reorder or replace a part of a query give PostgreSQL's result."""

import pytest
from sql.statements import compare_queries, execute_statements, try_statement

TRUCKS = [
    "CREATE TABLE trucks (id int PRIMARY KEY, depot int)",
    "INSERT INTO trucks SELECT n, n % 2 FROM generate_series(1, 1000) n",
]


@pytest.fixture
def assert_same_rows(open_session):
    def compare_rows(setup_statements, *queries):
        expected, actual = compare_queries(open_session, setup_statements, queries)
        assert all(isinstance(rows, list) for rows in expected), expected
        assert actual == expected

    return compare_rows


@pytest.mark.parametrize("setting", ["enable_sort", "enable_hashagg"])
@pytest.mark.parametrize("total", ["sum(bytes / 1e9)", "sum(bytes) / 1e9"])
def test_grouping_function_with_and_without_fallback(assert_same_rows, setting, total):
    assert_same_rows(
        [
            f"SET {setting} = off",
            "CREATE TABLE transfers (id int PRIMARY KEY, region text, depot text, bytes bigint)",
            "INSERT INTO transfers VALUES (1, 'north', 'riga', 8), (2, 'north', 'oslo', 2e9)",
        ],
        f"SELECT depot, region, GROUPING(depot), GROUPING(region), {total}"
        " FROM transfers GROUP BY ROLLUP (region, depot) ORDER BY 1, 2",
        f"SELECT depot, region, {total} FROM transfers GROUP BY CUBE (region, depot)"
        " HAVING GROUPING(depot) = 0 ORDER BY 1, 2",
        f"SELECT {total}, initcap(depot), GROUPING(id, initcap(depot), region) FROM transfers"
        " GROUP BY GROUPING SETS (region, (id, initcap(depot)), id) ORDER BY 1, 2, 3",
    )


def test_hashed_subquery_of_a_lookup_follows_the_outer_row(assert_same_rows):
    assert_same_rows(
        [
            "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off",
            "CREATE TABLE products (id int PRIMARY KEY, vendor int, price int)",
            "CREATE TABLE orders (id int PRIMARY KEY, customer int, product int, paid int)",
            "CREATE TABLE blocked (customer int, vendor int, PRIMARY KEY (customer, vendor))",
            "INSERT INTO products SELECT n, n, 10 FROM generate_series(1, 200000) n",
            "INSERT INTO orders VALUES (1, 1, 1, 20), (2, 2, 2, 20), (3, 2, 3, 20), (4, 3, 3, 20),"
            " (5, 3, 4, 20)",
            "INSERT INTO blocked VALUES (1, 4)",
            "ANALYZE products, orders, blocked",
        ],
        """SELECT c, (SELECT count(*) FROM (SELECT * FROM orders WHERE customer = c ORDER BY id) o
                      JOIN products p ON p.id = o.product AND p.price < o.paid
                      WHERE p.vendor NOT IN (SELECT vendor FROM blocked WHERE customer = c))
           FROM generate_series(1, 3) c""",
    )


def test_hashed_subquery_of_an_aggregation_follows_the_outer_row_across_fallbacks(assert_same_rows):
    assert_same_rows(
        TRUCKS,
        """SELECT excluded, ARRAY(
               SELECT (SELECT depot FROM trucks WHERE id < bound GROUP BY depot
                       HAVING min(depot) NOT IN (SELECT generate_series(excluded, excluded)))
               FROM unnest('{NaN, 100}'::numeric[]) bound)
           FROM generate_series(0, 1) excluded""",
    )


@pytest.mark.parametrize("pushdown", ["on", "off"])
def test_repeated_subquery_selects_the_same_rows(assert_same_rows, pushdown):
    samples = [
        "SELECT id FROM trucks LIMIT 5",
        "SELECT id FROM trucks OFFSET 995",
        "SELECT id FROM trucks ORDER BY depot LIMIT 5",
        "SELECT id FROM (SELECT id, row_number() OVER () number FROM trucks) WHERE number <= 5",
        "SELECT DISTINCT ON (depot) id FROM trucks",
        "SELECT (array_agg(id))[1] id FROM trucks",
    ]
    templates = [
        "SELECT count(DISTINCT id) FROM generate_series(1, 40) n LEFT JOIN ({}) ON id <> -n",
        "SELECT count(DISTINCT (SELECT sum(id) FROM ({}) WHERE id <> -n))"
        " FROM generate_series(1, 40) n",
    ]
    assert_same_rows(
        [*TRUCKS, f"SET nyala.enable_pushdown = {pushdown}; SET enable_material = off"],
        *(template.format(sample) for template in templates for sample in samples),
        "SELECT bound, (SELECT sum(id) FROM generate_series(1, 3) n LEFT JOIN"
        " (SELECT id FROM trucks WHERE id > bound ORDER BY id LIMIT 2) ON id <> n)"
        " FROM generate_series(1, 4) bound",
        "SELECT count(DISTINCT (SELECT id + 0 * n FROM"
        " (SELECT id FROM trucks ORDER BY random() LIMIT 1))) > 1 FROM generate_series(1, 20) n",
    )


def test_reading_ahead_has_no_effect_beyond_a_limit(assert_same_rows):
    claim = """(SELECT a.id FROM trucks a,
        LATERAL (SELECT depot FROM trucks b WHERE b.id = a.id ORDER BY depot LIMIT 1) latest
        WHERE latest.depot + count_call() > 0 LIMIT 1)"""
    assert_same_rows(
        [
            *TRUCKS,
            "CREATE TABLE claims (id int PRIMARY KEY)",
            "SET test.call_count = 0",
            "CREATE OR REPLACE FUNCTION count_call() RETURNS int"
            " RETURN set_config('test.call_count',"
            " (current_setting('test.call_count')::int + 1)::text, false)::int",
        ],
        f"SELECT {claim} > 0",
        "SHOW test.call_count",
        f"INSERT INTO claims VALUES ({claim}) RETURNING id > 0",
        "SHOW test.call_count",
        "WITH RECURSIVE powers (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM powers) SELECT n"
        " FROM powers, LATERAL (SELECT count(*) FROM trucks WHERE id = n) WHERE count = 0 LIMIT 1",
    )


def test_a_subquery_or_a_cursor_ends_a_recursion(assert_same_rows):
    powers = "WITH RECURSIVE powers (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM powers)"
    join = "FROM powers JOIN items ON id = n WHERE amount > 100"
    assert_same_rows(
        [
            "SET enable_hashjoin = off; SET enable_mergejoin = off",
            "CREATE TABLE items (id int PRIMARY KEY, amount int)",
            "INSERT INTO items SELECT n, n FROM generate_series(1, 100000) n",
            "ANALYZE items",
            f"BEGIN; DECLARE matches CURSOR FOR {powers} SELECT n {join}",
        ],
        f"{powers} SELECT EXISTS (SELECT {join})",
        f"{powers} SELECT n FROM (SELECT n, row_number() OVER () {join}) WHERE row_number <= 2",
        "FETCH matches; COMMIT",
    )


@pytest.mark.parametrize("statement", ["FOR item IN {} LOOP EXIT; END LOOP", "{} INTO item"])
def test_a_caller_that_stops_fetching_ends_a_recursion(session, statement):
    session.execute("SET enable_hashjoin = off; SET enable_mergejoin = off")
    session.execute("CREATE TABLE items (id int PRIMARY KEY)")
    session.execute("INSERT INTO items SELECT generate_series(1, 100000)")
    session.execute("ANALYZE items")
    query = """WITH RECURSIVE powers (n) AS (SELECT 1 UNION ALL SELECT n * 2 FROM powers)
        SELECT n FROM powers JOIN items ON id = n"""
    session.execute(f"""CREATE FUNCTION get_first() RETURNS int LANGUAGE plpgsql
        AS 'DECLARE item int; BEGIN {statement.format(query)}; RETURN item; END'""")
    assert session.execute("SELECT get_first()").fetchone() == (1,)
    assert session.execute("SELECT get_first(), get_first()").fetchone() == (1, 1)


def test_limit_over_a_join_of_three_tables(assert_same_rows):
    assert_same_rows(
        [
            "SET enable_hashjoin = off; SET enable_mergejoin = off",
            "CREATE TABLE regions (id int PRIMARY KEY, name text)",
            "CREATE TABLE customers (id int PRIMARY KEY, region int, name text)",
            "CREATE TABLE shipments (id int PRIMARY KEY, customer int)",
            "INSERT INTO regions SELECT n, n FROM generate_series(1, 100) n",
            "INSERT INTO customers SELECT n, n % 100 + 1, n FROM generate_series(1, 20000) n",
            "INSERT INTO shipments SELECT n, n % 20000 FROM generate_series(1, 60000) n",
            "ANALYZE regions, customers, shipments",
        ],
        *(
            "SELECT s.id, c.name, r.name FROM customers c JOIN regions r ON r.id = c.region"
            f" JOIN shipments s ON s.customer = c.id WHERE c.id = {customer}"
            " ORDER BY s.id DESC LIMIT 2"
            for customer in ("43", "(SELECT max(id) FROM regions)")
        ),
    )


def test_sql_json_expressions(assert_same_rows):
    assert_same_rows(
        [
            "CREATE TABLE events (id int PRIMARY KEY, kind text, payload text)",
            """INSERT INTO events VALUES (1, 'load', '{"depot": "riga"}'), (2, 'stop', '{}')""",
        ],
        "SELECT JSON_ARRAYAGG(JSON_OBJECT('id': id) ORDER BY id)::text FROM events",
        "SELECT id FROM events WHERE JSON_VALUE(payload, '$.depot') = 'riga'",
        "SELECT JSON_ARRAY(kind RETURNING text), count(*) FROM events GROUP BY 1 ORDER BY 1",
        "SELECT id FROM events ORDER BY JSON_VALUE(payload, '$.depot') LIMIT 1",
        "SELECT max(JSON_VALUE(payload, '$.depot' DEFAULT 'unknown' ON EMPTY)) FROM events",
    )


@pytest.mark.parametrize(
    "write", ["DELETE FROM items WHERE id = 2", "UPDATE items SET quantity = 10, code = id + 6"]
)
def test_filter_ignores_the_versions_that_the_transaction_replaced(assert_same_rows, write):
    assert_same_rows(
        [
            "CREATE TABLE items (id int PRIMARY KEY, total int, quantity int, code bigint)",
            "INSERT INTO items VALUES (1, 100, 10, 7), (2, 50, 0, 1e12)",
            "BEGIN",
            write,
        ],
        "SELECT id FROM items WHERE total / quantity > 5",
        "SELECT count(*) FROM items WHERE total / quantity > 5",
        "SELECT id FROM items WHERE code::int = 7",
        "UPDATE items SET total = 0 WHERE total / quantity > 5 RETURNING id",
    )


def test_cheaper_condition_guards_a_later_one(assert_same_rows):
    late_weight = "(SELECT 1000 / count(*) FROM tags WHERE tag LIKE 'late%')"
    conditions = [
        "split_part(tag, ':', 1) = 'weight' AND split_part(tag, ':', 2)::int > 100",
        "code::int > 10 AND code ~ '^[0-9]+$'",
        f"tag ~ '(?s)^late' AND weight > {late_weight}",
    ]
    assert_same_rows(
        [
            "CREATE TABLE tags (id int PRIMARY KEY, tag text, code text, weight int)",
            "INSERT INTO tags VALUES (1, 'weight:120', '42', 10), (2, 'color:red', 'n/a', 20)",
        ],
        *(
            f"SELECT {output} FROM tags WHERE {condition}"
            for output in ("id", "count(*)")
            for condition in conditions
        ),
    )


def test_sorted_group_beyond_the_limit_raises_no_error(assert_same_rows):
    assert_same_rows(
        [
            "CREATE TABLE trips (id int PRIMARY KEY, depot int, stops int)",
            "INSERT INTO trips SELECT n, n % 10, 9 - n % 10 FROM generate_series(1, 2000) n",
            "ANALYZE trips",
        ],
        *(
            f"SELECT depot, {aggregate} FROM trips GROUP BY 1 HAVING count(*) > 2"
            f" ORDER BY 1 {limit}"
            for aggregate, limit in [
                ("percentile_disc(0.5) WITHIN GROUP (ORDER BY 100 / stops)", "LIMIT 5"),
                ("percentile_disc(0.5) WITHIN GROUP (ORDER BY 100 / stops)", "LIMIT 5 OFFSET 4"),
                ("sum(DISTINCT stops), max(ln(stops))", "LIMIT 5 OFFSET NULL"),
                ("sum(DISTINCT stops)", "LIMIT 9223372036854775807 OFFSET 1"),
                ("sum(DISTINCT stops)", "LIMIT (SELECT 2) OFFSET (SELECT 3)"),
            ]
        ),
    )


def test_date_bin_fails_if_the_origin_is_too_distant(open_session):
    expected, actual = compare_queries(
        open_session,
        [
            "CREATE TABLE events (id int PRIMARY KEY, created_at timestamp)",
            "INSERT INTO events VALUES (1, '294246-01-01'), (2, '0001-01-01'), (3, 'infinity'),"
            " (4, NULL)",
        ],
        [
            f"SELECT max(date_bin('1 day', created_at, '{origin}'))::text FROM events"
            f" WHERE id = {row_id}"
            for origin in ("0001-01-01", "2000-01-01", "294246-01-01", "infinity")
            for row_id in range(1, 5)
        ],
    )
    assert expected[0] == "22008"
    assert actual == expected


def test_comparison_keeps_the_errors_of_its_operands(open_session):
    expected, actual = compare_queries(
        open_session,
        [
            "CREATE TABLE events (id int PRIMARY KEY, day date)",
            "INSERT INTO events VALUES (2147483647, '5874897-12-31')",
        ],
        [
            f"SELECT count(*) FROM events WHERE {condition}"
            for condition in (
                "day::timestamp > '2020-01-01'",
                "day > timestamp '2020-01-01'",
                "(id + 1, id) > (NULL, 1)",
                "id + 1 > (SELECT NULL::int)",
                "id - 1 > (SELECT NULL::int)",
            )
        ],
    )
    assert actual == expected == ["22008", [(1,)], "22003", "22003", [(0,)]]


@pytest.mark.parametrize("hold", ["", "WITH HOLD"])
def test_cursor_without_scroll_moves_backward(session, hold):
    execute_statements(session, *TRUCKS, "BEGIN", f"DECLARE page CURSOR {hold} FOR TABLE trucks")
    rows = try_statement(session, "FETCH 600 FROM page")
    if hold:
        session.execute("COMMIT")
    assert try_statement(session, "FETCH BACKWARD 2 FROM page") == [rows[598], rows[597]]
    assert try_statement(session, "FETCH FIRST FROM page") == rows[:1]
    all_rows = rows[:1] + try_statement(session, "FETCH ALL FROM page")
    assert all_rows[:600] == rows
    assert sorted(all_rows) == [(number, number % 2) for number in range(1, 1001)]


@pytest.mark.parametrize("direction", ["FIRST", "PRIOR"])
def test_large_cursor_without_scroll_continues_only_forward(session, direction):
    declaration = "DECLARE page CURSOR FOR SELECT repeat('x', 300000 + depot) FROM trucks"
    execute_statements(session, *TRUCKS, "BEGIN", declaration)
    assert try_statement(session, "MOVE ALL FROM page") == "MOVE 1000"
    assert try_statement(session, f"MOVE {direction} FROM page") == "55000"
